package io.ruthven.state;

import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.prepare.PreparedBatch;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChainPreloadTest {
    private static final FillId FEE_ID =
            FillId.ofBackOffice(createFill("a", "1", "1").id().tradeDate(), "fee");
    private static final Adjustment FEE = new Adjustment(FEE_ID, 1, 1, BigDecimal.ZERO, BigDecimal.ONE, "fee");

    private final StateFixture state = new StateFixture();
    private int blockingReadCount;

    @BeforeEach
    void bookFill() {
        byte[] checkpoint = state.checkpoints.get(state.requireApplied(new Checkpoint()));
        state.machine = StateFixture.restoreMachine(checkpoint, recordLookups(state.history), 1);
        state.machine.setListener(state);
        state.requireApplied(createFill("a", "1", "1"));
    }

    @Test
    void secondAmendmentWithoutAPreloadNeedsABlockingRead() {
        state.requireApplied(createCorrection("b", "a", "2", "1"), createCorrection("c", "a", "3", "1"));

        assertThat(blockingReadCount).isPositive();
    }

    @Test
    void firstAmendmentThatTheGeneralRulesDecideNeedsNoBlockingRead() {
        PreparedBatch batch = preloadBatch(createCancel("b", "a"));
        state.requireApplied(new Split(Commands.createBackOfficeId(1, "split"), 1, 2, 1, "2 for 1"));
        blockingReadCount = 0;

        assertThat(applyBatch(batch).reason()).isEqualTo(Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY);
        assertThat(blockingReadCount).isZero();
    }

    /** The sequencer sends no heartbeat during the scans of a log entry. */
    @Test
    void amendmentOfAFillThatVersion2CancelledScansOnlyInThePreload() {
        StateFixture upgraded = new StateFixture(2);
        upgraded.requireApplied(
                createFill("a", "100", "0"),
                new Cancel(Commands.createId(1, "x"), Commands.createId("a")),
                new Genesis(new UUID(1, 2), 0, 3));
        AtomicInteger recordCount = upgraded.countScannedRecords();
        PreparedBatch batch =
                StateFixture.parseBatch(createCorrection("c", "a", "70", "0").toBytes());
        upgraded.machine.findDuplicates(batch).join();
        recordCount.set(0);

        upgraded.machine.applyBatch(batch, StateFixture.PRINCIPAL);

        assertThat(recordCount).hasValue(0);
        assertThat(upgraded.getRowsOfDate(0)).containsExactly(Commands.createRow(Commands.STOCK, "70", "0"));
    }

    @Test
    void amendmentsOfALongChainNeedNoBlockingRead() {
        String previousId = "a";
        for (int revision = 1; revision <= 20; revision++) {
            assertThat(applyBatch(preloadBatch(createCorrection("c" + revision, previousId, "" + revision, "1")))
                            .status())
                    .isEqualTo(Status.APPLIED);
            previousId = "c" + revision;
        }
        assertThat(applyBatch(preloadBatch(Group.of(createFill("x", "1", "1"), createCancel("d", previousId))))
                        .status())
                .isEqualTo(Status.APPLIED);

        assertThat(blockingReadCount).isZero();
    }

    @Test
    void reversalAndRetryOfItsOriginalNeedNoBlockingRead() {
        state.requireApplied(FEE);
        Reversal reversal = new Reversal(FillId.ofBackOffice(FEE_ID.tradeDate(), "reversal"), FEE_ID, "error");

        assertThat(applyBatch(preloadBatch(reversal)).status()).isEqualTo(Status.APPLIED);
        assertThat(state.admitCommand(FEE).map(Result::reason)).contains(Reason.ALREADY_REVERSED);

        assertThat(blockingReadCount).isZero();
    }

    @Test
    void loggedRetriesNeedNoBlockingRead() {
        Command[] bookings = {
            createCancel("b", "a"), FEE, Group.of(createFill("x", "1", "1"), createFill("y", "1", "1"))
        };
        List.of(bookings).forEach(state::requireApplied);
        blockingReadCount = 0;

        assertThat(bookings)
                .allMatch(booking -> applyBatch(preloadBatch(booking)).status() == Status.DUPLICATE);
        assertThat(applyBatch(preloadBatch(createFill("a", "1", "1"))).reason()).isEqualTo(Reason.CANCELLED);
        assertThat(applyBatch(preloadBatch(createFill("x", "2", "1"))).status()).isEqualTo(Status.CONFLICT);

        assertThat(blockingReadCount).isZero();
    }

    @Test
    void recordWhoseDateClosesAfterThePreloadIsNotUsed() {
        Command[] commands = {createFill("a", "1", "1"), createCancel("b", "a")};
        PreparedBatch batch = preloadBatch(commands);
        state.closeDatesBefore(1);

        assertThat(applyBatch(batch).reason()).isEqualTo(Reason.DATE_CLOSED);
    }

    private PreparedBatch preloadBatch(Command... commands) {
        ByteWriter writer = new ByteWriter();
        List.of(commands).forEach(command -> command.encode(writer));
        PreparedBatch batch = StateFixture.parseBatch(writer.toByteArray());
        state.machine.createResolver().resolveBatch(batch);
        state.machine.preloadChains(batch).join();
        return batch;
    }

    private Result applyBatch(PreparedBatch batch) {
        state.machine.applyBatch(batch, StateFixture.PRINCIPAL);
        return StateFixture.getResults(batch).get(0);
    }

    private FillHistory recordLookups(FillHistory history) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            Object result = method.invoke(history, arguments);
            if (method.getName().equals("find") && result != null) {
                blockingReadCount++;
            }
            return result;
        };
        return (FillHistory)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {FillHistory.class}, handler);
    }
}
