package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.InputField;
import io.ruthven.protocol.command.Instrument;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Refuses a file in which a column that the reader does not use would change a row's meaning. A header cannot be relied
 * on, so the values decide. One that has other meanings, such as "S" or "ALL", counts only if most of its column agrees.
 */
public final class ColumnChecks {
    static final double MAJORITY = 0.5;
    private static final Predicate<String> IS_CURRENCY = Currencies::isKnownCode;
    private static final Pattern OTHER_AMOUNT_HEADER = Pattern.compile("comm|fee|tax|settle|base|account|report");
    private static final Pattern POWER_OF_TEN = Pattern.compile("10*([.,]0+)?");
    private static final Predicate<String> IS_NO_POWER_OF_TEN =
            POWER_OF_TEN.asMatchPredicate().negate();

    private ColumnChecks() {}

    /** Refuses a currency, multiplier or contract that is not that of the row's instrument, and accepts its currency sign. */
    public static void checkInstrument(CsvInput input, CsvField instrumentField, ReferenceIndex instruments) {
        Supplier<Optional<Instrument>> instrument = () -> instruments.findInstrument(instrumentField);
        input.acceptCurrencySigns(createSignCheck(instrumentField, instruments));
        createUnitsCheck(input::getField, instrumentField, instruments).ifPresent(input::addRowCheck);
        checkCurrencies(input, () -> instrument.get().map(Instrument::currency));
        Consumer<CsvField> contractCheck = new QualifierCheck(input, instrumentField, instruments)::checkField;
        input.addIgnoredFieldCheck(contractCheck);
        CsvField synonym = instrumentField.getSynonym();
        if (synonym != null) {
            input.addRowCheck(() -> {
                if (!synonym.isEmpty()
                        && instrument
                                .get()
                                .filter(found -> !found.symbol().equalsIgnoreCase(synonym.getText()))
                                .isPresent()) {
                    contractCheck.accept(synonym);
                }
            });
        }
    }

    /** Checks {@code price} and {@code currency} against a second instrument of the row. */
    public static void checkSecondInstrument(
            CsvInput input, CsvField instrumentField, CsvField price, CsvField currency, ReferenceIndex instruments) {
        price.acceptCurrencySigns(createSignCheck(instrumentField, instruments));
        input.addRowCheck(() -> instruments
                .findInstrument(instrumentField)
                .ifPresent(instrument -> checkCurrency(instrument, currency)));
    }

    private static Predicate<String> createSignCheck(CsvField instrumentField, ReferenceIndex instruments) {
        return sign -> instruments
                .findInstrument(instrumentField)
                .map(found -> Currencies.isSignOf(sign, found.currency()))
                .orElse(true);
    }

    /** Refuses an ignored column of currencies that differ from the current row's {@code expectedCurrency}. */
    public static void checkCurrencies(CsvInput input, Supplier<Optional<String>> expectedCurrency) {
        BitSet otherAmountHeaders = findHeaders(input, OTHER_AMOUNT_HEADER.asPredicate());
        input.addIgnoredFieldCheck(field -> {
            if (Currencies.isKnownCode(field.getKeyword())
                    && !otherAmountHeaders.get(field.getIndex())
                    && expectedCurrency
                            .get()
                            .filter(expected -> !Currencies.isSameCurrency(field.getText(), expected))
                            .isPresent()
                    && field.computeShare(IS_CURRENCY) > MAJORITY) {
                throw createRefusal(
                        field, "currencies other than " + expectedCurrency.get().orElseThrow(), "currency");
            }
        });
    }

    /** Refuses a row that an ignored column marks as unexecuted, or as amended although no amendment in the file explains that. */
    public static void checkActions(CsvInput input) {
        CancelMarkers markers = CancelMarkers.ofFills(input);
        AmendmentRows amendments = new AmendmentRows(input);
        OriginalIdCheck.checkOriginalIds(input);
        input.addIgnoredFieldCheck(new ReportTypeCheck(input)::checkField);
        input.addIgnoredFieldCheck(field -> {
            if (markers.isMarked(field) && !(markers.isExplainedByAmendment(field) && amendments.explainsMark(field))) {
                throw createRefusal(
                        field,
                        "cancels, corrections or unexecuted orders, which would be booked as new fills",
                        "action");
            }
        });
    }

    /** Refuses a row that an ignored column marks as cancelled, in an input that has no column for that. */
    public static void checkVoidRows(CsvInput input) {
        CancelMarkers markers = CancelMarkers.ofBackOfficeBookings(input);
        input.addIgnoredFieldCheck(field -> {
            if (markers.isMarked(field)) {
                throw field.createError(
                        "this column is not read but seems to mark the row as cancelled; remove the row, or pass --ignore-column "
                                + field.getQuotedHeader());
            }
        });
    }

    /** Refuses an ignored column of powers of ten: central banks quote some rates per 100 or 1,000 units. */
    public static void checkQuoteUnits(CsvInput input) {
        input.addIgnoredFieldCheck(field -> {
            if (!field.hasColumnValue(IS_NO_POWER_OF_TEN) && field.getText().startsWith("10")) {
                throw field.createError(
                        "this column is not read but seems to hold the number of units that a rate is quoted for; state each rate per unit, and pass --ignore-column "
                                + field.getQuotedHeader());
            }
        });
    }

    /** Returns the check of a stated currency and multiplier against the instrument's, if the input has either field. */
    public static Optional<Runnable> createUnitsCheck(
            Function<CsvColumn, ? extends InputField> fields, InputField instrumentField, ReferenceIndex instruments) {
        InputField currency = fields.apply(Columns.CURRENCY);
        InputField multiplier = fields.apply(Columns.MULTIPLIER);
        if (!currency.isPresent() && !multiplier.isPresent()) {
            return Optional.empty();
        }
        InputField secondCurrency = Objects.requireNonNullElse(currency.getSynonym(), currency);
        InputField secondMultiplier = Objects.requireNonNullElse(multiplier.getSynonym(), multiplier);
        boolean hasSynonym = currency.getSynonym() != null || multiplier.getSynonym() != null;
        return Optional.of(() -> {
            if (hasSynonym || !multiplier.isEmpty() || !currency.hasText(instruments.findCurrency(instrumentField))) {
                instruments.findInstrument(instrumentField).ifPresent(instrument -> {
                    checkUnits(instrument, currency, multiplier);
                    checkUnits(instrument, secondCurrency, secondMultiplier);
                });
            }
        });
    }

    private static void checkCurrency(Instrument instrument, InputField currency) {
        if (!currency.isEmpty() && !Currencies.isSameCurrency(currency.getText(), instrument.currency())) {
            throw currency.createError("the currency of " + instrument.symbol() + " is " + instrument.currency());
        }
    }

    private static void checkUnits(Instrument instrument, InputField currency, InputField multiplier) {
        checkCurrency(instrument, currency);
        if (!multiplier.isEmpty() && multiplier.getDecimal().compareTo(instrument.multiplier()) != 0) {
            throw multiplier.createError("the multiplier of " + instrument.symbol() + " is "
                    + instrument.multiplier().toPlainString());
        }
    }

    static BitSet findHeaders(CsvInput input, Predicate<String> normalizedNameFilter) {
        BitSet indexes = new BitSet();
        List<String> names = input.getColumnNames();
        IntStream.range(0, names.size())
                .filter(index -> normalizedNameFilter.test(CsvColumn.normalizeName(names.get(index))))
                .forEach(indexes::set);
        return indexes;
    }

    static CsvException createRefusal(CsvField field, String contents, String columnName) {
        return field.createError(
                "this column is not read but seems to hold " + contents + "; pass --column " + columnName + "="
                        + field.getQuotedHeader() + " to use it, or --ignore-column " + field.getQuotedHeader());
    }
}
