package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/** What a paged read returns. Each entry of its answer starts with an account ID, and they ascend. */
public sealed interface Selection {
    void encode(ByteWriter writer);

    /**
     * The rows of the accounts of {@code desk}, unless it is empty, in {@code instrumentId}, unless it is 0.
     *
     * @param includesNames whether each row ends with a string: the account's name in its first row, and otherwise empty
     */
    record Rows(String desk, int instrumentId, boolean includesNames) implements Selection {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeBoolean(true)
                    .writeString(desk)
                    .writeVarLong(instrumentId)
                    .writeBoolean(includesNames);
        }
    }

    /** The accounts whose ID, or whose name in any letter case, is one of {@code keys}, and those of {@code scope}. */
    record Accounts(List<String> keys, Scope scope) implements Selection {
        /** The ordinal is the wire value. */
        public enum Scope {
            ONLY_KEYS,
            NUMERIC_NAMES,
            ALL,

            /** Instead of the accounts of the keys, each slice's first one whose desk is the first key in any letter case, or its very first. */
            FIRST_OF_DESK,
            /** Instead of the accounts of the keys, those that satisfy them as the terms of an {@link AccountMatcher}. */
            MATCHING_TERMS
        }

        public Accounts {
            keys = List.copyOf(keys);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeBoolean(false)
                    .writeList(keys, (key, output) -> output.writeString(key))
                    .writeEnum(scope);
        }
    }

    static Selection decode(ByteReader reader) {
        return reader.readBoolean()
                ? new Rows(reader.readString(), reader.readVarInt(Integer.MAX_VALUE), reader.readBoolean())
                : new Accounts(reader.readList(ByteReader::readString), reader.readEnum(Accounts.Scope.values()));
    }
}
