package io.ruthven.fix;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.KeyedRows;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Maps the venue's account names and symbols to IDs. Immutable. */
record NameDirectory(Map<String, Integer> accountIds, Map<String, Integer> instrumentIds) {
    /** Stands for a name that several IDs share. */
    private static final int AMBIGUOUS = 0;

    /** Takes the names of the cluster's reference data, overridden by the map files of {@code settings}. */
    static NameDirectory load(GatewaySettings settings, List<Account> accounts, List<Instrument> instruments) {
        Map<String, Integer> accountIds = new HashMap<>();
        Map<String, Integer> instrumentIds = new HashMap<>();
        accounts.forEach(account -> accountIds.merge(account.name(), account.id(), (first, second) -> AMBIGUOUS));
        instruments.forEach(
                instrument -> instrumentIds.merge(instrument.symbol(), instrument.id(), (first, second) -> AMBIGUOUS));
        settings.accountMapFile.ifPresent(file -> accountIds.putAll(readMapFile(file, "account", "account_id")));
        settings.symbolMapFile.ifPresent(file -> instrumentIds.putAll(readMapFile(file, "symbol", "instrument_id")));
        return new NameDirectory(accountIds, instrumentIds);
    }

    int getAccountId(FieldList fields, int tag) {
        return getId(accountIds, fields, tag, "account");
    }

    int getInstrumentId(FieldList fields, int tag) {
        return getId(instrumentIds, fields, tag, "instrument");
    }

    private static int getId(Map<String, Integer> ids, FieldList fields, int tag, String kind) {
        Integer id = ids.get(fields.getText(tag));
        if (id == null || id == AMBIGUOUS) {
            throw fields.createError(tag, (id == null ? "names no " : "names more than one ") + kind);
        }
        return id;
    }

    private static Map<String, Integer> readMapFile(Path file, String nameHeader, String idHeader) {
        CsvColumn nameColumn = CsvColumn.ofText(nameHeader);
        CsvColumn idColumn = CsvColumn.ofText(idHeader);
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(nameColumn, idColumn))) {
            CsvField name = input.getField(nameColumn);
            CsvField id = input.getField(idColumn);
            KeyedRows<String, Integer> rows = new KeyedRows<>(name);
            while (input.nextRow()) {
                rows.addRow(name.getText(), id.getInt(1, Integer.MAX_VALUE));
            }
            return rows.toMap();
        }
    }
}
