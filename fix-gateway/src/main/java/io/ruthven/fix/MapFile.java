package io.ruthven.fix;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.KeyedRows;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of an account map or a symbol map. Immutable.
 *
 * @param priceFactors what the venue's prices are multiplied by, for each instrument key that states it
 * @param unterminatedName the name in the last row, if the file may end within that row
 */
record MapFile(
        Map<String, Integer> ids,
        Map<String, BigDecimal> priceFactors,
        @Nullable String unterminatedName) {
    static final MapFile EMPTY = new MapFile(Map.of(), Map.of(), null);

    /** The ID of a name whose row may be missing or incomplete because the file is being rewritten. */
    static final int UNCONFIRMED = -1;

    private static final Logger LOG = LoggerFactory.getLogger(MapFile.class);
    private static final CsvColumn ACCOUNT = CsvColumn.ofText("account");
    private static final CsvColumn ACCOUNT_ID = CsvColumn.ofText("account_id");
    private static final CsvColumn SYMBOL = CsvColumn.ofText("symbol");
    private static final CsvColumn INSTRUMENT_ID = CsvColumn.ofText("instrument_id");
    private static final CsvColumn PRICE_FACTOR = CsvColumn.ofAmount("price_factor", "display_factor");
    private static final long QUIET_PERIOD_MS = 1000;

    static MapFile readAccountMap(Path file) {
        return readFile(file, ACCOUNT, ACCOUNT_ID);
    }

    static MapFile readSymbolMap(Path file) {
        return readFile(file, SYMBOL, INSTRUMENT_ID);
    }

    /** Waits until {@code file} has not changed for a second, because nothing reveals a missing row that is new. */
    static void awaitWriter(Path file) {
        long modifiedMs = file.toFile().lastModified();
        long ageMs = Math.max(0, System.currentTimeMillis() - modifiedMs);
        while (ageMs < QUIET_PERIOD_MS) {
            Futures.awaitDelay(QUIET_PERIOD_MS - ageMs);
            long previousMs = modifiedMs;
            modifiedMs = file.toFile().lastModified();
            ageMs = modifiedMs == previousMs ? QUIET_PERIOD_MS : 0;
            if (ageMs == 0) {
                LOG.info("waiting for {}, which is being written", file);
            }
        }
    }

    /**
     * Returns this map with each name {@link #UNCONFIRMED} that a truncation may have changed or removed.
     *
     * @param knownNames has the names of all earlier reads as its keys, and receives the new ones
     */
    MapFile confirmRows(PropertiesFile knownNames) {
        Map<String, String> entries = new HashMap<>(knownNames.readEntries());
        if (!entries.keySet().containsAll(ids.keySet())) {
            ids.keySet().stream().filter(name -> !name.equals(unterminatedName)).forEach(name -> entries.put(name, ""));
            knownNames.writeEntries(entries);
        }
        Map<String, Integer> confirmedIds = new HashMap<>(ids);
        entries.keySet().forEach(name -> confirmedIds.putIfAbsent(name, UNCONFIRMED));
        if (unterminatedName != null) {
            confirmedIds.put(unterminatedName, UNCONFIRMED);
        }
        return new MapFile(confirmedIds, priceFactors, unterminatedName);
    }

    private static MapFile readFile(Path file, CsvColumn nameColumn, CsvColumn idColumn) {
        long length = file.toFile().length();
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(nameColumn, idColumn))) {
            CsvField name = input.getField(nameColumn);
            CsvField id = input.getField(idColumn);
            CsvField factor = nameColumn.equals(SYMBOL) ? input.getField(PRICE_FACTOR) : null;
            KeyedRows<String, Integer> ids = new KeyedRows<>(name);
            KeyedRows<String, BigDecimal> factors = new KeyedRows<>(name);
            String lastName = null;
            while (input.nextRow()) {
                lastName = name.getText();
                ids.addRow(lastName, id.getInt(1, Integer.MAX_VALUE));
                if (factor != null && !factor.isEmpty()) {
                    if (factor.getDecimal().signum() <= 0) {
                        throw factor.createError("expected a positive number");
                    }
                    factors.addRow(lastName, factor.getDecimal().stripTrailingZeros());
                }
            }
            return new MapFile(ids.toMap(), factors.toMap(), isTerminated(file, length) ? null : lastName);
        }
    }

    /** Returns whether {@code file} still has {@code length} bytes, and ends with a line end in UTF-8 or UTF-16. */
    private static boolean isTerminated(Path file, long length) {
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            if (input.length() != length || length < 2) {
                return false;
            }
            input.seek(length - 2);
            int previousByte = input.read();
            int lastByte = input.read();
            int character = lastByte == 0 ? previousByte : lastByte;
            return character == '\n' || character == '\r';
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
