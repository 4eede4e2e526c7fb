package io.ruthven.state;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;

/** Factories for the commands of tests. Trades use source 1 and {@link #DATE} unless given an identity. */
final class Commands {
    static final LocalDate DATE = LocalDate.of(2026, 3, 3);
    static final int STOCK = 1;
    static final int OPTION = 70_000;
    static final int CENTS_FUTURE = 3;
    static final int COIN = Integer.MAX_VALUE;
    static final List<Integer> ACCOUNT_IDS = List.of(1, 2, Integer.MAX_VALUE);
    static final List<Instrument> INSTRUMENTS = List.of(
            new Instrument(STOCK, "STOCK", BigDecimal.ONE),
            new Instrument(OPTION, "OPTION", new BigDecimal(100)),
            new Instrument(CENTS_FUTURE, "FUTURE", "USD", new BigDecimal("0.01"), 2, 0),
            new Instrument(COIN, "COIN", "EUR", new BigDecimal(1000), 18, 2));

    private Commands() {}

    static FillId createId(String text) {
        return createId(0, text);
    }

    static FillId createId(int dayOffset, String text) {
        return new FillId(DATE.plusDays(dayOffset), 1, text);
    }

    static FillId createBackOfficeId(String text) {
        return createBackOfficeId(0, text);
    }

    static FillId createBackOfficeId(int dayOffset, String text) {
        return FillId.ofBackOffice(DATE.plusDays(dayOffset), text);
    }

    static Fill createFill(String text, String quantity, String price) {
        return createFill(createId(text), STOCK, quantity, price);
    }

    static Fill createFill(FillId id, int instrumentId, String quantity, String price) {
        return Fill.of(id, 1, instrumentId, new BigDecimal(quantity), new BigDecimal(price));
    }

    static Correction createCorrection(String text, String originalText, String quantity, String price) {
        return new Correction(
                createId(text),
                createId(originalText),
                createFill(text, quantity, price).execution());
    }

    static Cancel createCancel(String text, String originalText) {
        return new Cancel(createId(text), createId(originalText));
    }

    static PinEndOfDay createPin(int dayOffset, String requestId, boolean restate, boolean confirmed) {
        return new PinEndOfDay(DATE.plusDays(dayOffset), requestId, "", CreateCut.FORMAT_VERSION, restate, confirmed);
    }

    /** Returns a row of account 1. */
    static RowChange createRow(int instrumentId, String quantity, String cash) {
        return new RowChange(1, instrumentId, new BigDecimal(quantity), new BigDecimal(cash));
    }
}
