package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.command.UpdateInstrument;
import io.ruthven.protocol.history.HistoryEntry;
import java.math.BigDecimal;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DefinitionUpdateTest {
    private final StateFixture state = new StateFixture();

    @Test
    void updatesOfDifferentFieldsBothHoldAndAreRecordedAsWholeDefinitions() {
        long position = state.requireApplied(
                new UpdateAccount(new Account(1, "stale", "rates"), Set.of(UpdateAccount.Field.DESK)),
                new UpdateAccount(new Account(1, "omega", "stale"), Set.of(UpdateAccount.Field.NAME)));

        assertThat(state.getEntries(position))
                .map(HistoryEntry::command)
                .containsExactly(new PutAccount(new Account(1, "omega", "rates")));
        assertThat(state.machine.getReferenceData().findAccount(1)).isEqualTo(new Account(1, "omega", "rates"));
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void updateWithoutStatedFieldsOnlyDefinesAMissingInstrument() {
        Instrument first = new Instrument(9, "FIRST", BigDecimal.ONE);

        state.requireApplied(
                new UpdateInstrument(first, Set.of()),
                new UpdateInstrument(new Instrument(9, "SECOND", BigDecimal.TEN), Set.of()));

        assertThat(state.machine.getReferenceData().findInstrument(9)).isEqualTo(first);
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void mergedInstrumentMustBeValidAndKeepTheUnitsOfItsRows() {
        state.requireApplied(
                createFill("a", "1", "1"), new PutInstrument(new Instrument(9, "FINE", "USD", BigDecimal.ONE, 18, 18)));
        Set<UpdateInstrument.Field> fields = Set.of(UpdateInstrument.Field.MULTIPLIER);

        state.requireRejected(
                new UpdateInstrument(new Instrument(9, "FINE", new BigDecimal("0.5")), fields), Reason.MALFORMED);
        state.requireRejected(
                new UpdateInstrument(new Instrument(STOCK, "STOCK", BigDecimal.TEN), fields),
                Reason.INSTRUMENT_HAS_POSITIONS);
    }
}
