package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.number.Int128;
import io.ruthven.state.cut.CutRenderer;
import io.ruthven.state.cut.CutSource;
import io.ruthven.state.cut.RenderedCut;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.state.position.PositionStore;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Builds a cut from decimal rows. IDs count from 1 in the order of the calls. */
public final class TestBook {
    private final List<Instrument> instruments = new ArrayList<>();
    private final List<Account> accounts = new ArrayList<>();
    private final List<Mark> marks = new ArrayList<>();
    private final List<ExchangeRate> rates = new ArrayList<>();
    private final PositionStore positions = new PositionStore(PositionSettings.createSmall(1), Runnable::run);

    /** {@code mark} may be null. */
    public Instrument addInstrument(String symbol, String currency, String multiplier, int quantityScale, String mark) {
        Instrument instrument =
                new Instrument(instruments.size() + 1, symbol, currency, new BigDecimal(multiplier), 9, quantityScale);
        instruments.add(instrument);
        if (mark != null) {
            marks.add(new Mark(instrument.id(), new BigDecimal(mark)));
        }
        return instrument;
    }

    public Instrument addStock(String symbol, String mark) {
        return addInstrument(symbol, "USD", "1", 0, mark);
    }

    public int addAccount(String desk) {
        accounts.add(new Account(accounts.size() + 1, "account-" + (accounts.size() + 1), desk));
        return accounts.size();
    }

    public void addRate(String fromCurrency, String toCurrency, String rate) {
        rates.add(new ExchangeRate(fromCurrency, toCurrency, new BigDecimal(rate)));
    }

    public void addRow(int accountId, Instrument instrument, String quantity, String cash) {
        Int128 unscaledCash = Int128.valueOf(
                new BigDecimal(cash).setScale(instrument.getCashScale()).unscaledValue());
        long unscaledQuantity = new BigDecimal(quantity)
                .movePointRight(instrument.quantityScale())
                .longValueExact();
        positions.addDelta(accountId, instrument.id(), 0, unscaledQuantity, unscaledCash.high(), unscaledCash.low());
    }

    public Cut renderCut() {
        CutInfo info = new CutInfo(1, new UUID(1, 1), "test", 0, 1, "close", null, 0, "");
        CutSource source = new CutSource(
                info,
                0,
                List.of(),
                instruments,
                accounts,
                MarksVersion.of("close", marks, rates),
                positions.takeSnapshot());
        return new CutRenderer(Runnable::run, 1, new PartPool(0))
                .renderCut(source)
                .thenCompose(RenderedCut::assembleCut)
                .toCompletableFuture()
                .join();
    }
}
