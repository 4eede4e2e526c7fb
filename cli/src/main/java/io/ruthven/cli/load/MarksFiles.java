package io.ruthven.cli.load;

import static io.ruthven.csv.booking.ReferenceIndex.INSTRUMENT_COLUMN;

import io.ruthven.csv.ColumnMapping;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.KeyedRows;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.csv.booking.InstrumentUnits;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Mark;
import io.ruthven.risk.scenario.RetiredInstruments;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the two files of a marks version. A version is all or nothing, so any invalid row is an input error. */
final class MarksFiles {
    private static final CsvColumn MARK = CsvColumn.ofNumber("mark", "price");
    private static final CsvColumn FROM_CURRENCY = CsvColumn.ofText("from_currency", "from");
    private static final CsvColumn TO_CURRENCY = CsvColumn.ofText("to_currency", "to");
    private static final CsvColumn RATE = CsvColumn.ofNumber("rate");

    private static final Predicate<String> IS_POWER_OF_TEN =
            Pattern.compile("10*([.,]0+)?").asMatchPredicate();

    private MarksFiles() {}

    /** Returns {@code options} with the rules that concern the file of exchange rates, or else the file of marks. */
    static CsvOptions selectRules(CsvOptions options, boolean forExchangeRates) {
        List<String> rateNames = Stream.of(FROM_CURRENCY, TO_CURRENCY, RATE)
                .flatMap(column -> column.names().stream())
                .toList();
        return options.withMapping(new ColumnMapping(options.mapping().rules().stream()
                .filter(rule -> switch (rule.kind()) {
                    case READ, CONSTANT -> rule.suppliesColumn(rateNames) == forExchangeRates;
                    case SKIP, SELECT, HEADER_LINE -> !forExchangeRates;
                    default -> true;
                })
                .toList()));
    }

    /** Skips and lists the rows of retired instruments. */
    static List<Mark> readMarks(
            Path file,
            CsvOptions options,
            ReferenceIndex instruments,
            RetiredInstruments retired,
            boolean hasBase,
            MarksDateCheck dateCheck) {
        try (CsvInput input = CsvInput.open(file, options, List.of(INSTRUMENT_COLUMN, MARK))) {
            CsvField instrument = input.getField(INSTRUMENT_COLUMN);
            CsvField price = input.getField(MARK);
            InstrumentUnits.checkInstrument(input, instrument, instruments);
            dateCheck.selectColumn(input);
            Currencies.checkUnreadCurrencies(
                    input, () -> instruments.findInstrument(instrument).map(Instrument::currency));
            input.requireOverridesUsed();
            instruments.loadEntries(input, instrument);
            List<String> retiredNames = new ArrayList<>();
            KeyedRows<Integer, Mark> marks = new KeyedRows<>(instrument);
            while (input.nextRow()) {
                try {
                    if (isRetired(instrument, instruments, retired)) {
                        retiredNames.add(instrument.getText());
                    } else {
                        Mark mark = new Mark(instruments.getId(instrument), price.getDecimal());
                        marks.addRow(mark.instrumentId(), mark);
                        dateCheck.observeRow(mark.instrumentId());
                    }
                } catch (InvalidCommandException e) {
                    throw price.createError(e);
                }
            }
            List<Mark> distinctMarks = List.copyOf(marks.toMap().values());
            if (!retiredNames.isEmpty()) {
                options.notices().accept(file + ": skipped the marks of the retired instruments " + retiredNames);
            }
            if (distinctMarks.isEmpty() && !hasBase) {
                throw input.createHeaderError("no row follows the header; later cuts would have no marks");
            }
            return distinctMarks;
        }
    }

    static List<ExchangeRate> readExchangeRates(Path file, CsvOptions options) {
        try (CsvInput input = CsvInput.open(file, options, List.of(FROM_CURRENCY, TO_CURRENCY, RATE))) {
            CsvField fromCurrency = input.getField(FROM_CURRENCY);
            CsvField toCurrency = input.getField(TO_CURRENCY);
            CsvField rate = input.getField(RATE);
            input.listUndeclaredFields().forEach(field -> input.addRowCheck(() -> checkQuoteUnit(field)));
            KeyedRows<List<String>, ExchangeRate> rates = new KeyedRows<>(fromCurrency);
            while (input.nextRow()) {
                String from = Currencies.parseCode(fromCurrency);
                String to = Currencies.parseCode(toCurrency);
                try {
                    rates.addRow(List.of(from, to), new ExchangeRate(from, to, rate.getDecimal()));
                } catch (InvalidCommandException e) {
                    throw input.createError(String.valueOf(e.getMessage()));
                }
            }
            return List.copyOf(rates.toMap().values());
        }
    }

    /** Central banks quote some rates per 100 or 1,000 units, in a column of powers of ten. */
    private static void checkQuoteUnit(CsvField field) {
        if (field.getRawText().startsWith("10") && field.computeShare(IS_POWER_OF_TEN) == 1) {
            throw field.createError(
                    "this column is not read but seems to hold the number of units that a rate is quoted for; state each rate per unit, and pass --ignore-column "
                            + field.getQuotedHeader());
        }
    }

    private static boolean isRetired(CsvField field, ReferenceIndex instruments, RetiredInstruments retired) {
        if (field.isEmpty() || instruments.findInstrument(field).isPresent()) {
            return false;
        }
        int id = instruments.findId(field);
        return id == ReferenceIndex.UNKNOWN ? retired.containsSymbol(field.getText()) : retired.containsId(id);
    }
}
