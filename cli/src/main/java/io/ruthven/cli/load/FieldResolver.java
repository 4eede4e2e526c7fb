package io.ruthven.cli.load;

import io.ruthven.csv.CsvField;
import io.ruthven.protocol.command.Reason;
import io.ruthven.risk.reference.ReferenceIndex;

/** Reads account and instrument fields. An unknown name rejects its row, as an unknown ID does in the cluster. */
record FieldResolver(ReferenceIndex accounts, ReferenceIndex instruments) {
    int getAccountId(CsvField field) {
        return getId(accounts, field, Reason.UNKNOWN_ACCOUNT);
    }

    int getInstrumentId(CsvField field) {
        return getId(instruments, field, Reason.UNKNOWN_INSTRUMENT);
    }

    private static int getId(ReferenceIndex index, CsvField field, Reason reason) {
        int id = index.findId(field);
        if (id == ReferenceIndex.UNKNOWN) {
            throw new RowRejectedException(reason, field.createError(reason.getDescription()));
        }
        return id;
    }
}
