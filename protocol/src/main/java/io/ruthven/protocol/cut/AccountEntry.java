package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;

/** An entry of {@link PieceSection#ACCOUNTS}. */
public record AccountEntry(Account account, Attributes attributes) {
    public int getId() {
        return account.id();
    }

    public void encode(ByteWriter writer) {
        account.encode(writer);
        attributes.encode(writer);
    }

    public static AccountEntry decode(ByteReader reader) {
        return new AccountEntry(Account.decode(reader), Attributes.decode(reader));
    }
}
