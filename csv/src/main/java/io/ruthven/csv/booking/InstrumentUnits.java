package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.InputField;
import io.ruthven.protocol.command.Instrument;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Refuses a row that states another currency or multiplier than its instrument has. */
public final class InstrumentUnits {
    private InstrumentUnits() {}

    /** Adds the checks to {@code input}, and lets its numbers carry the sign of the instrument's currency. */
    public static void checkInstrument(CsvInput input, CsvField instrumentField, ReferenceIndex instruments) {
        input.acceptCurrencySigns(createSignCheck(instrumentField, instruments));
        createUnitsCheck(input::getField, instrumentField, instruments).ifPresent(input::addRowCheck);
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
}
