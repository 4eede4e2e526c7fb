package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

class CorporateActionTest {
    private static final Split SPLIT =
            new Split(FillId.ofBackOffice(Commands.DATE.plusDays(1), "split"), STOCK, 3, 2, "3 for 2");
    private static final Expiry EXPIRY =
            new Expiry(FillId.ofBackOffice(Commands.DATE.plusDays(1), "expiry"), STOCK, BigDecimal.TEN, "delisted");

    private final StateFixture state = new StateFixture();

    @Test
    void planningAheadAndTheShardCountChangeNoRecord() {
        StateFixture unplanned = new StateFixture();
        state.restartMachine(5);
        unplanned.restartMachine(1);
        addHolders(state, 1000);
        addHolders(unplanned, 1000);

        for (CorporateAction action : List.of(SPLIT, EXPIRY)) {
            state.machine.planAhead(action, Runnable::run).join();
            long position = state.requireApplied(action);
            unplanned.requireApplied(action);

            assertThat(state.getEntries(position)).isEqualTo(unplanned.getEntries(position));
            assertThat(state.getEntries(position).stream()
                            .flatMap(entry -> entry.changes().stream())
                            .map(RowChange::accountId))
                    .hasSize(1000)
                    .isSorted();
            assertThat(state.getRows()).containsExactlyInAnyOrderElementsOf(unplanned.getRows());
        }
    }

    @Test
    void applyUsesThePlanInsteadOfVisitingEachRow() {
        // Loading and linking the classes of a split allocates more than the limit.
        StateFixture warmUp = new StateFixture();
        addHolders(warmUp, 1000);
        warmUp.machine.planAhead(SPLIT, Runnable::run).join();
        warmUp.requireApplied(SPLIT);

        addHolders(state, 20_000);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        state.machine.planAhead(SPLIT, Runnable::run).join();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        state.applyCommand(SPLIT);

        // Reading the rows alone would take 32 bytes each.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(20_000 * 32L);
        assertThat(state.getRows()).contains(createRow(STOCK, "3", "-2"));
    }

    @Test
    void planIsIgnoredIfAnotherCommandAppliesFirst() {
        state.requireApplied(createFill("a", "2", "1"));
        state.machine.planAhead(SPLIT, Runnable::run).join();

        state.requireApplied(createFill("b", "4", "1"), SPLIT);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "9", "-6"));
    }

    @Test
    void excessDecimalsTakePrecedenceOverAnOverflowInAnEarlierRow() {
        state.requireApplied(createFill("a", Long.toString(Long.MAX_VALUE - 1), "1"));
        state.requireRejected(SPLIT, Reason.OVERFLOW);

        state.requireApplied(Fill.of(createId("b"), 2, STOCK, BigDecimal.ONE, BigDecimal.ONE));
        state.requireRejected(SPLIT, Reason.INEXACT_SPLIT, state.machine.getPosition() + 1);
        assertThat(state.getEntries(state.machine.getPosition()))
                .flatMap(HistoryEntry::changes)
                .containsExactly(new RowChange(2, STOCK, BigDecimal.ZERO, BigDecimal.ZERO));
    }

    private static void addHolders(StateFixture fixture, int accountCount) {
        for (int id = accountCount; id > 0; id--) {
            fixture.requireApplied(
                    new PutAccount(new Account(id, "account-" + id, "")),
                    Fill.of(createId("fill-" + id), id, STOCK, BigDecimal.valueOf(2L * id), BigDecimal.ONE));
        }
    }
}
