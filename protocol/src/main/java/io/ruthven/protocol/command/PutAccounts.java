package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Does {@link PutAccount} for several accounts, in order. Each is encoded as its difference from the previous one, so
 * ascending IDs with similar names take about 8 bytes. Immutable.
 */
public final class PutAccounts implements Command {
    /** Keeps the command within one history record. */
    private static final int MAX_BYTES = 3600;

    private final byte[] bytes;
    private final int accountCount;

    private PutAccounts(byte[] bytes, int accountCount) {
        this.bytes = bytes;
        this.accountCount = accountCount;
    }

    public int getAccountCount() {
        return accountCount;
    }

    /** Decodes the accounts anew. */
    public List<Account> listAccounts() {
        List<Account> accounts = new ArrayList<>(accountCount);
        readAccounts(new ByteReader(bytes), accounts::add);
        return accounts;
    }

    @Override
    public CommandType getType() {
        return CommandType.PUT_ACCOUNTS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeRaw(bytes, 0, bytes.length);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PutAccounts put && Arrays.equals(bytes, put.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return "PutAccounts" + listAccounts();
    }

    /** Passes the accounts of a command's body to {@code consumer}, and returns their number. */
    public static int readAccounts(ByteReader body, Consumer<Account> consumer) {
        ByteWriter name = new ByteWriter();
        ByteWriter desk = new ByteWriter();
        int count = 0;
        for (int id = 0; body.hasRemaining(); count++) {
            id += (int) body.readSignedVarLong();
            consumer.accept(new Account(id, readText(body, name), readText(body, desk)));
        }
        return count;
    }

    static PutAccounts decodeBody(ByteReader reader) {
        Fields.checkRange("byte count of accounts", reader.getRemaining(), 1, MAX_BYTES);
        byte[] bytes = reader.readRaw(reader.getRemaining());
        return new PutAccounts(bytes, readAccounts(new ByteReader(bytes), account -> {}));
    }

    /** Replaces the end of {@code text}, which holds the previous value. */
    private static String readText(ByteReader body, ByteWriter text) {
        int sharedLength = body.readVarInt(Integer.MAX_VALUE);
        if (sharedLength > text.getLength()) {
            throw new MalformedDataException(
                    "a name shares " + sharedLength + " bytes with one of " + text.getLength());
        }
        int suffixLength = body.readVarInt(body.getRemaining());
        text.setLength(sharedLength);
        text.writeRaw(body.getArray(), body.skip(suffixLength), suffixLength);
        return new String(text.getArray(), 0, text.getLength(), StandardCharsets.UTF_8);
    }

    /** Collects accounts. Reusable after {@link #takeCommand}. */
    public static final class Builder {
        private static final byte[] NO_TEXT = {};

        private final ByteWriter writer = new ByteWriter();
        private int accountCount;
        private int lastId;
        private byte[] lastName = NO_TEXT;
        private byte[] lastDesk = NO_TEXT;

        public int getAccountCount() {
            return accountCount;
        }

        /** Returns false, without an effect, if the command is full. An empty one takes any account. */
        public boolean tryAddAccount(Account account) {
            int start = writer.getLength();
            byte[] name = account.name().getBytes(StandardCharsets.UTF_8);
            byte[] desk = account.desk().getBytes(StandardCharsets.UTF_8);
            writer.writeSignedVarLong((long) account.id() - lastId);
            writeText(lastName, name);
            writeText(lastDesk, desk);
            if (writer.getLength() > MAX_BYTES) {
                writer.setLength(start);
                return false;
            }
            accountCount++;
            lastId = account.id();
            lastName = name;
            lastDesk = desk;
            return true;
        }

        /** Returns the accounts that were added since the previous call, of which there must be one. */
        public PutAccounts takeCommand() {
            Fields.checkRange("account count", accountCount, 1, Integer.MAX_VALUE);
            PutAccounts command = new PutAccounts(writer.toByteArray(), accountCount);
            writer.clear();
            accountCount = 0;
            lastId = 0;
            lastName = NO_TEXT;
            lastDesk = NO_TEXT;
            return command;
        }

        private void writeText(byte[] previous, byte[] text) {
            int mismatchIndex = Arrays.mismatch(previous, text);
            int sharedLength = mismatchIndex < 0 ? text.length : mismatchIndex;
            writer.writeVarLong(sharedLength).writeVarLong(text.length - sharedLength);
            writer.writeRaw(text, sharedLength, text.length - sharedLength);
        }
    }
}
