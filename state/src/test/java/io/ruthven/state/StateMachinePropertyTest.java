package io.ruthven.state;

import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Trade;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StateMachinePropertyTest {
    @Test
    void version1AgreesWithReferenceModel() {
        Set<Reason> reasons = EnumSet.noneOf(Reason.class);
        for (int seed = 0; seed < 300; seed++) {
            CommandGenerator generator = new CommandGenerator(seed);
            StateFixture state = new StateFixture(1);
            ReferenceModel model = new ReferenceModel();
            for (int step = 0; step < 120; step++) {
                if (step == seed % 150) {
                    state.restartMachine(3);
                }
                Command command = generator.generateBooking();
                Optional<Result> admission = state.admitCommand(command);
                Result actual = state.applyCommand(command);
                Result expected = model.applyBookings(
                        command instanceof Group group ? group.members() : List.of((Booking) command),
                        state.machine.getPosition());
                assertThat(actual)
                        .as("seed %d, %s", seed, command)
                        .isEqualTo(new Result(expected.status(), expected.position(), actual.reason()));
                assertThat(admission)
                        .isEqualTo(Optional.of(actual)
                                .filter(result ->
                                        result.status() == Status.DUPLICATE || result.status() == Status.CONFLICT));
                reasons.add(actual.reason());
            }
            assertThat(state.getNonZeroRows()).containsExactlyInAnyOrderElementsOf(model.getRows());
            assertThat(state.machine.getPendingAmendments())
                    .map(pending -> pending.amendment().id())
                    .containsExactlyInAnyOrderElementsOf(model.getPendingIds());
        }
        assertThat(reasons)
                .contains(
                        Reason.PENDING,
                        Reason.OVERFLOW,
                        Reason.EXCESS_DECIMALS,
                        Reason.GROUP_PARTLY_BOOKED,
                        Reason.REPEATED_GROUP_MEMBER,
                        Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY);
    }

    @Property(seed = "1", tries = 500)
    void arrivalOrderAndRepetitionDoNotChangePositions(@ForAll long seed) {
        Random random = new Random(seed);
        List<Trade> trades = new ArrayList<>();
        for (int index = 0; index < 25; index++) {
            String text = "t" + index;
            String originalText = "t" + random.nextInt(Math.max(1, index));
            Execution execution = new Execution(
                    1 + random.nextInt(2),
                    Commands.INSTRUMENTS.get(random.nextInt(4)).id(),
                    BigDecimal.valueOf(1 + random.nextInt(99)),
                    BigDecimal.valueOf(random.nextInt(9999), 2),
                    0);
            if (index < 4) {
                trades.add(new Fill(createId(text), execution));
            } else {
                trades.add(
                        random.nextInt(12) == 0
                                ? createCancel(text, originalText)
                                : new Correction(createId(text), createId(originalText), execution));
            }
        }
        StateFixture ordered = new StateFixture();
        trades.forEach(ordered::requireApplied);
        random.ints(15, 0, trades.size()).forEach(index -> trades.add(trades.get(index)));
        Collections.shuffle(trades, random);
        StateFixture shuffled = new StateFixture();

        assertThat(trades.stream().map(shuffled::applyCommand)).allMatch(Result::isSuccess);
        assertThat(shuffled.getNonZeroRows()).isEqualTo(ordered.getNonZeroRows());
        assertThat(shuffled.machine.getPendingAmendments()).isEmpty();
    }

    @Property(seed = "2", tries = 150)
    void restoreBatchingAndReplayReproduceTheSameBytes(@ForAll long seed) {
        CommandGenerator generator = new CommandGenerator(seed);
        StateFixture continuous = new StateFixture();
        StateFixture restarted = new StateFixture();
        for (int entry = 1; entry <= 4; entry++) {
            continuous.machine.beginEntry(entry, StateFixture.START_MICROS + entry * 60_000_000L);
            restarted.machine.beginEntry(entry, StateFixture.START_MICROS + entry * 60_000_000L);
            ByteWriter run = new ByteWriter();
            List<Result> expected = new ArrayList<>();
            while (expected.size() < 70) {
                for (Command command : generator.generateCommands(continuous.machine.getPosition())) {
                    assertThat(Command.decode(new ByteReader(command.toBytes())))
                            .isEqualTo(command);
                    command.encode(run);
                    expected.add(continuous.applyCommand(command));
                }
            }
            assertThat(restarted.applyBytes(run.toByteArray())).isEqualTo(expected);
            long position = continuous.requireApplied(new Checkpoint());
            restarted.restartMachine(entry);
            assertThat(restarted.checkpoints.get(position)).isEqualTo(continuous.checkpoints.get(position));
        }
        assertThat(restarted.getEntries(1)).isEqualTo(continuous.getEntries(1));
        assertThat(ReferenceModel.sumByRow(
                        continuous.getEntries(1).stream().flatMap(entry -> entry.changes().stream())))
                .containsExactlyInAnyOrderElementsOf(continuous.getNonZeroRows());
        for (CutInfo cut : restarted.machine.getCuts().streamRetainedCuts(0).toList()) {
            assertThat(restarted.rebuildCut(cut.position()).getChecksum())
                    .isEqualTo(continuous.cuts.get(cut.position()).getChecksum());
        }
    }
}
