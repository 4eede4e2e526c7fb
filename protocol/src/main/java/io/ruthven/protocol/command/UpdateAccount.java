package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Defines an account or, if it exists, changes only its {@code statedFields}. */
public record UpdateAccount(Account account, Set<Field> statedFields) implements Command {
    /** The declaration order is the bit order of the encoding. */
    public enum Field {
        NAME,
        DESK
    }

    public UpdateAccount {
        statedFields = Set.copyOf(statedFields);
    }

    /** Returns the definition that results from updating {@code current}, which is null for a new account. */
    public Account mergeInto(@Nullable Account current) {
        return current == null
                ? account
                : new Account(
                        account.id(),
                        (statedFields.contains(Field.NAME) ? account : current).name(),
                        (statedFields.contains(Field.DESK) ? account : current).desk());
    }

    @Override
    public CommandType getType() {
        return CommandType.UPDATE_ACCOUNT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        account.encode(writer);
        Fields.writeFlags(writer, statedFields);
    }

    static UpdateAccount decodeBody(ByteReader reader) {
        return new UpdateAccount(Account.decode(reader), Fields.readFlags(reader, Field.values()));
    }
}
