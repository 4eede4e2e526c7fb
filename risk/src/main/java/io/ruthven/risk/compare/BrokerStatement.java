package io.ruthven.risk.compare;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.InputField;
import io.ruthven.csv.booking.InstrumentUnits;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.RowKey;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A clearing broker's positions in file order, with IDs resolved through the reference data of a cut. */
public record BrokerStatement(List<Line> lines) {
    private static final CsvColumn QUANTITY = CsvColumn.ofAmount(
                    "quantity", "qty", "net_quantity", "net_position", "position")
            .asOptional();
    private static final CsvColumn SIDE =
            CsvColumn.ofText("side", "long_short", "direction").asOptional();
    private static final CsvColumn LONG =
            CsvColumn.ofAmount("long", "long_quantity", "long_qty").asOptional();
    private static final CsvColumn SHORT =
            CsvColumn.ofAmount("short", "short_quantity", "short_qty").asOptional();
    private static final CsvColumn CASH = CsvColumn.ofAmount("cash", "net_cash").asOptional();
    private static final CsvColumn DETAIL =
            CsvColumn.ofText("level_of_detail", "data_discriminator").asOptional();
    private static final int MAX_UNFILTERED_ACCOUNT_COUNT = 2000;
    private static final Pattern PADDED_NUMBER = Pattern.compile("0+\\d{1,10}");
    private static final Map<String, Boolean> IS_LOT = Map.of("summary", false, "lot", true);
    private static final Map<String, Integer> SIGNS =
            Map.of("long", 1, "l", 1, "buy", 1, "b", 1, "short", -1, "s", -1, "sell", -1);

    /**
     * One row of the file. An ID is {@link ReferenceIndex#UNKNOWN} if the cut does not define the name.
     *
     * @param cash null if the row states none
     */
    public record Line(
            int accountId,
            String account,
            int instrumentId,
            String instrument,
            BigDecimal quantity,
            @Nullable BigDecimal cash) {
        /** Equal for the lines of one position: the resolved IDs, or else the names in one letter case. */
        List<Object> getPositionKey() {
            return List.of(selectIdentifier(accountId, account), selectIdentifier(instrumentId, instrument));
        }

        private static Object selectIdentifier(int id, String name) {
            return id == ReferenceIndex.UNKNOWN ? name.toLowerCase(Locale.ROOT) : Integer.valueOf(id);
        }

        long getKey() {
            return RowKey.pack(accountId, instrumentId);
        }
    }

    public static BrokerStatement readStatement(Path file, CsvOptions options, Cut cut) {
        ReferenceIndex instruments = ReferenceIndex.ofInstruments(cut::decodeInstruments);
        List<CsvColumn> columns =
                List.of(ReferenceIndex.ACCOUNT_COLUMN, ReferenceIndex.INSTRUMENT_COLUMN, QUANTITY, SIDE, LONG, SHORT);
        ReferenceIndex accounts = ReferenceIndex.ofAccounts(
                () -> cut.getHeader().getEntryCount(CutSection.ACCOUNTS) > MAX_UNFILTERED_ACCOUNT_COUNT
                                && Files.isRegularFile(file)
                        ? selectNamedAccounts(cut, CsvInput.open(file, options, columns))
                        : cut.decodeAccounts());
        try (CsvInput input = CsvInput.open(file, options, columns)) {
            CsvField netQuantity = input.getField(QUANTITY);
            CsvField side = input.getField(SIDE);
            CsvField longQuantity = input.getField(LONG);
            CsvField shortQuantity = input.getField(SHORT);
            if (!netQuantity.isPresent() && !(longQuantity.isPresent() && shortQuantity.isPresent())) {
                throw input.createHeaderError("expected the column quantity, or the columns long and short");
            }
            CsvField account = input.getField(ReferenceIndex.ACCOUNT_COLUMN);
            CsvField instrument = input.getField(ReferenceIndex.INSTRUMENT_COLUMN);
            CsvField cash = input.getField(CASH);
            CsvField detail = input.getField(DETAIL);
            InstrumentUnits.checkInstrument(input, instrument, instruments);
            List<Line> lines = new ArrayList<>();
            List<Line> lots = new ArrayList<>();
            while (input.nextRow()) {
                BigDecimal sideTotal = readSide(longQuantity, 1).add(readSide(shortQuantity, -1));
                BigDecimal quantity = netQuantity.isPresent() ? readNetQuantity(netQuantity, side) : sideTotal;
                // With one of the two columns, zero says nothing about the other side.
                boolean statesSides = sideTotal.signum() != 0 || (!longQuantity.isEmpty() && !shortQuantity.isEmpty());
                if (statesSides && quantity.compareTo(sideTotal) != 0) {
                    throw netQuantity.createError("long minus short is " + sideTotal.toPlainString()
                            + "; correct or remove the quantity column");
                }
                List<Line> target = !detail.isEmpty() && detail.getChoice(IS_LOT) ? lots : lines;
                target.add(new Line(
                        accounts.findId(account),
                        account.getText(),
                        instruments.findId(instrument),
                        instrument.getText(),
                        quantity,
                        cash.isEmpty() ? null : cash.getDecimal()));
            }
            // A summary row repeats the total of its lots.
            Set<List<Object>> summarized =
                    lines.stream().map(Line::getPositionKey).collect(Collectors.toSet());
            lots.stream()
                    .filter(lot -> !summarized.contains(lot.getPositionKey()))
                    .forEach(lines::add);
            return new BrokerStatement(lines);
        }
    }

    /** Returns the accounts that a field of {@code input} may mean, so that memory grows with the file and not with the book. */
    private static List<Account> selectNamedAccounts(Cut cut, CsvInput input) {
        Set<String> keys = new HashSet<>();
        try (input) {
            InputField account = input.getField(ReferenceIndex.ACCOUNT_COLUMN);
            while (input.nextRow()) {
                for (InputField field = account; field != null; field = field.getSynonym()) {
                    if (!field.isEmpty()) {
                        keys.add(getAccountKey(field.getText()));
                    }
                    if (!field.isEmpty() && field.isFormattedNumber()) {
                        keys.add(formatId(field));
                    }
                }
            }
        }
        // One name with leading zeros makes the index refuse an ID that has some.
        Stream<Account> firstPadded = cut.streamAccountEntries()
                .map(AccountEntry::account)
                .filter(account -> account.name().startsWith("0")
                        && PADDED_NUMBER.matcher(account.name()).matches())
                .limit(1);
        Stream<Account> named = cut.streamAccountEntries()
                .map(AccountEntry::account)
                .filter(account ->
                        keys.contains(Integer.toString(account.id())) || keys.contains(getAccountKey(account.name())));
        return Stream.concat(firstPadded, named).distinct().toList();
    }

    private static String formatId(InputField field) {
        try {
            return Integer.toString(field.getInt(1, Integer.MAX_VALUE));
        } catch (CsvException e) {
            return ""; // The field is a name, or the second pass reports it.
        }
    }

    private static String getAccountKey(String text) {
        return (text.startsWith("0") ? text.replaceFirst("^0+", "") : text).toLowerCase(Locale.ROOT);
    }

    private static BigDecimal readNetQuantity(CsvField quantity, CsvField side) {
        return side.isEmpty() ? quantity.getDecimal() : applySign(quantity, side.getChoice(SIGNS));
    }

    private static BigDecimal readSide(CsvField quantity, int sign) {
        return quantity.isEmpty() ? BigDecimal.ZERO : applySign(quantity, sign);
    }

    /** Brokers write a short quantity with or without a minus sign; a negative long one is contradictory. */
    private static BigDecimal applySign(CsvField field, int sign) {
        BigDecimal quantity = field.getDecimal();
        if (sign > 0 && quantity.signum() < 0) {
            throw field.createError("a long position cannot be negative");
        }
        return sign > 0 ? quantity : quantity.abs().negate();
    }
}
