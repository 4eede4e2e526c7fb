package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Defines or redefines an account. */
public record PutAccount(Account account) implements Command {

    @Override
    public CommandType getType() {
        return CommandType.PUT_ACCOUNT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        account.encode(writer);
    }

    static PutAccount decodeBody(ByteReader reader) {
        return new PutAccount(Account.decode(reader));
    }
}
