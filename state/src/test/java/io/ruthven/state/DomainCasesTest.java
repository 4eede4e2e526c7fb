package io.ruthven.state;

import static io.ruthven.state.Commands.CENTS_FUTURE;
import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.Cut;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

/** Faults that users of other position keepers have reported. */
class DomainCasesTest {
    private final StateFixture state = new StateFixture();

    @Test
    void redeliveryAfterSignChangeIsDuplicate() {
        long position = state.requireApplied(createFill("buy", "10", "1"), createFill("sell", "-15", "1"));

        assertThat(state.applyCommand(createFill("sell", "-15.0", "1.00"))).isEqualTo(Result.ofDuplicate(position));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "-5", "5"));
    }

    @Test
    void bothSidesOfSelfTradeAreBooked() {
        state.requireApplied(createFill("E1:B", "10", "3"), createFill("E1:S", "-10", "3"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "0", "0"));
        assertThat(state.machine.getSummary().sources().get(0).quantityTotal()).isEqualTo("20");
    }

    @Test
    void secondQuantityIsConflictAndFirstStands() {
        long position = state.requireApplied(createFill("a", "10", "2"));

        assertThat(state.applyCommand(createFill("a", "11", "2"))).isEqualTo(Result.ofConflict(position));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "10", "-20"));
    }

    @Test
    void correctionReplacesInsteadOfAdding() {
        state.requireApplied(createFill("a", "100", "10"), createCorrection("b", "a", "80", "10"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "80", "-800"));
    }

    @Test
    void restartKeepsMultiplierOfInstrumentQuotedInCents() {
        state.requireApplied(createFill(createId("a"), CENTS_FUTURE, "3", "450.25"));
        state.restartMachine(1);
        state.requireApplied(createFill(createId("b"), CENTS_FUTURE, "-1", "451.75"));

        assertThat(state.getRows()).containsExactly(createRow(CENTS_FUTURE, "2", "-8.99"));
    }

    @Test
    void correctedReferenceDataLeavesEarlierCutsUnchanged() {
        long position = state.requireApplied(createFill("a", "1", "1"), new CreateCut("cut", ""));
        state.requireApplied(new PutInstrument(new Instrument(STOCK, "RENAMED", BigDecimal.ONE)));
        state.requireRejected(
                new PutInstrument(new Instrument(STOCK, "RENAMED", BigDecimal.TEN)), Reason.INSTRUMENT_HAS_POSITIONS);

        Cut rebuilt = state.rebuildCut(position);
        assertThat(rebuilt.getChecksum()).isEqualTo(state.cuts.get(position).getChecksum());
        assertThat(rebuilt.decodeInstruments().get(0).symbol()).isEqualTo("STOCK");
    }

    @Test
    void splitSubmittedTwiceAppliesOnce() {
        Split split = new Split(FillId.ofBackOffice(DATE.plusDays(1), "split"), STOCK, 3, 2, "3 for 2");
        long position = state.requireApplied(createFill("a", "10", "6"), split);

        assertThat(state.applyCommand(split)).isEqualTo(Result.ofDuplicate(position));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "15", "-60"));
    }

    @Test
    void worthlessExpiryKeepsPremiumInCash() {
        state.requireApplied(
                createFill(createId("a"), OPTION, "-2", "1.5"),
                new Expiry(createBackOfficeId("expiry"), OPTION, BigDecimal.ZERO, "out of the money"));

        assertThat(state.getRows()).containsExactly(createRow(OPTION, "0", "300"));
    }

    @Test
    void sendersTradeDateCountsWhateverTheClock() {
        state.requireApplied(createFill(createId(1, "a"), STOCK, "1", "1"), createFill("a", "1", "1"));

        assertThat(state.machine.getSummary().sources())
                .map(SourceStatistics::tradeDate)
                .containsExactly(DATE, DATE.plusDays(1));
    }
}
