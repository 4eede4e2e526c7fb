package io.ruthven.csv.booking;

import io.ruthven.csv.InputField;
import io.ruthven.protocol.command.Reason;

/** Reads account and instrument fields. An unknown name rejects its row, as an unknown ID does in the cluster. */
public record FieldResolver(ReferenceIndex accounts, ReferenceIndex instruments) {
    public int getAccountId(InputField field) {
        return getId(accounts, field, Reason.UNKNOWN_ACCOUNT);
    }

    public int getInstrumentId(InputField field) {
        return getId(instruments, field, Reason.UNKNOWN_INSTRUMENT);
    }

    private static int getId(ReferenceIndex index, InputField field, Reason reason) {
        int id = index.findId(field);
        if (id == ReferenceIndex.UNKNOWN) {
            throw new RowRejectedException(reason, field.createError(reason.getDescription()));
        }
        return id;
    }
}
