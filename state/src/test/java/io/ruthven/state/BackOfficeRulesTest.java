package io.ruthven.state;

import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackOfficeRulesTest {
    private static final Split SPLIT = new Split(createBackOfficeId(1, "split"), STOCK, 1, 10, "1 for 10");

    private final StateFixture state = new StateFixture();

    @Test
    void everyTradeDateIsInItsOwnUnitsInAnyArrivalOrder() {
        List<Command> commands = new ArrayList<>(List.of(
                SPLIT,
                createOpening(0, "opening", 1000),
                createFill("old", "500", "2"),
                createFill(createId(1, "new"), STOCK, "7", "20")));
        for (int seed = 0; seed < 100; seed++) {
            Collections.shuffle(commands, new Random(seed));
            StateFixture shuffled = new StateFixture();
            commands.forEach(shuffled::requireApplied);

            assertThat(shuffled.getRowsOfDate(0)).containsExactly(createRow(STOCK, "1500", "-1000"));
            assertThat(shuffled.getRows()).containsExactly(createRow(STOCK, "157", "-1140"));
        }
    }

    @Test
    void lateSplitTreatsALaterCancelOfAnEarlierFillAsOldUnits() {
        state.requireApplied(
                createFill("a", "100", "1"),
                createFill("b", "50", "1"),
                new Cancel(createId(1, "x"), createId("a")),
                SPLIT);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "5", "-50"));
    }

    @Test
    void reversalOfASplitIncludesItsLateConversionsAndAppliesOnce() {
        long splitPosition = state.requireApplied(createFill("a", "100", "1"), SPLIT);
        state.restartMachine(3);
        state.requireRejected(createFill("b", "55", "1"), Reason.INEXACT_SPLIT, splitPosition);
        long position = state.requireApplied(createFill("c", "50", "1"), createReversal("undo", SPLIT));

        state.requireRejected(createReversal("again", SPLIT), Reason.ALREADY_REVERSED, position);
        state.requireApplied(createFill("b", "55", "1"));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "205", "-205"));
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void splitOfVersion1ConvertsFillsThatArriveAfterTheUpgrade() {
        StateFixture upgraded = new StateFixture(1);
        upgraded.requireApplied(createFill("a", "100", "1"), SPLIT);
        upgraded.restartMachine(1);
        upgraded.requireApplied(new Genesis(new UUID(1, 2), 0, 2), createFill("b", "50", "1"));

        assertThat(upgraded.getRows()).containsExactly(createRow(STOCK, "15", "-150"));
    }

    @Test
    void openingPositionRefusesEarlierBookingsAndOtherOpeningsUntilItIsReversed() {
        OpeningPosition opening = createOpening(1, "opening", 100);
        state.requireApplied(opening);
        state.restartMachine(3);

        state.requireRejected(createFill("a", "100", "1"), Reason.ROW_HAS_BALANCE);
        state.requireRejected(createOpening(0, "earlier", 100), Reason.ROW_HAS_BALANCE);
        state.requireApplied(createReversal("undo", opening), createFill("a", "100", "1"));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "100", "-100"));
    }

    @Test
    void settlementIsCorrectedByAReversalAndNotByASecondExpiry() {
        Expiry mistyped = new Expiry(createBackOfficeId("x1"), STOCK, new BigDecimal(601), "final");
        Expiry corrected = new Expiry(createBackOfficeId("x2"), STOCK, new BigDecimal(6010), "final");
        long position = state.requireApplied(createFill("a", "10", "6000"), mistyped);

        state.requireRejected(corrected, Reason.ALREADY_EXPIRED, position);
        state.requireApplied(createReversal("undo", mistyped), corrected);
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "0", "100"));
    }

    @Test
    void deliveryThatWouldOverflowChangesNeitherInstrument() {
        Expiry.Delivery delivery = new Expiry.Delivery(STOCK, new BigDecimal(100), new BigDecimal(50));
        Expiry exercise = new Expiry(createBackOfficeId("x"), OPTION, BigDecimal.ZERO, delivery, "exercise");
        state.requireApplied(
                createFill(createId("a"), OPTION, "2", "1"), createFill("b", Long.toString(Long.MAX_VALUE), "0"));

        state.requireRejected(exercise, Reason.OVERFLOW);
        state.requireApplied(createCancel("c", "b"), exercise);
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "200", "-10000"), createRow(OPTION, "0", "-200"));
    }

    @Test
    void turnoverDoesNotKeepFillsOffTheFastPath() {
        for (int index = 0; index < 200; index++) {
            state.requireApplied(createFill("t" + index, Long.toString((index % 2 == 0 ? 1L : -1L) << 59), "0"));
        }
        ByteWriter fills = new ByteWriter();
        IntStream.range(0, 100)
                .forEach(index -> createFill("s" + index, "1", "1").encode(fills));
        state.applyBytes(fills.toByteArray());

        assertThat(measureAllocatedBytes(STOCK)).isLessThan(2 * measureAllocatedBytes(OPTION));
    }

    private long measureAllocatedBytes(int instrumentId) {
        ByteWriter fills = new ByteWriter();
        IntStream.range(0, 1000)
                .forEach(index -> createFill(createId(instrumentId + "-" + index), instrumentId, "1", "1")
                        .encode(fills));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        state.applyBytes(fills.toByteArray());
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static OpeningPosition createOpening(int dayOffset, String text, int quantity) {
        return new OpeningPosition(
                createBackOfficeId(dayOffset, text),
                1,
                STOCK,
                BigDecimal.valueOf(quantity),
                BigDecimal.ZERO,
                "opening");
    }

    private static Reversal createReversal(String text, Booking original) {
        return new Reversal(createBackOfficeId(1, text), original.id(), "error");
    }
}
