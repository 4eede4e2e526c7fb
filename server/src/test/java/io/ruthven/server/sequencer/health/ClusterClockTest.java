package io.ruthven.server.sequencer.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.runtime.Clock;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest implements Clock {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long DAY_MICROS = 86_400 * SECOND_MICROS;

    private long trueMicros = 20_000 * DAY_MICROS;
    private long monotonicMicros = 7 * SECOND_MICROS;
    private long ownErrorMicros;
    private final ClusterClock clock = new ClusterClock(this, List.of(2, 3), 2);

    @ParameterizedTest
    @ValueSource(longs = {30 * DAY_MICROS, -30 * DAY_MICROS})
    void followsThePeersIfItsOwnClockIsWrong(long errorMicros) {
        ownErrorMicros = errorMicros;
        addSamples(0, 0);

        assertThat(clock.advanceTime()).isEqualTo(trueMicros);
        assertThat(clock.getSkewMicros()).isEqualTo(errorMicros);
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MICROS, -DAY_MICROS})
    void continuesWithOneVoterDownAndTheOtherWrong(long errorMicros) {
        agreeAndWait();
        clock.addSample(2, trueMicros + errorMicros);

        assertThat(clock.advanceTime()).isEqualTo(trueMicros);
        assertThat(clock.describeDisagreement()).startsWith("the clock of replica 2 is 86400 s");
    }

    @Test
    void ignoresItsOwnJumpWhileSamplesAreLost() {
        agreeAndWait();
        ownErrorMicros = DAY_MICROS;

        assertThat(clock.advanceTime()).isEqualTo(trueMicros);
    }

    @Test
    void ignoresDelayedSamples() {
        agreeAndWait();
        addSamples(-4 * SECOND_MICROS, -3 * SECOND_MICROS);

        assertThat(clock.advanceTime()).isEqualTo(trueMicros);
    }

    @Test
    void ignoresAJumpOfTheMonotonicClock() {
        agreeAndWait();
        monotonicMicros += DAY_MICROS;

        assertThat(clock.advanceTime()).isEqualTo(trueMicros);
    }

    @Test
    void followsAStepOfAllClocks() {
        agreeAndWait();
        trueMicros -= DAY_MICROS;
        addSamples(0, 0);

        assertThat(clock.advanceTime()).isEqualTo(trueMicros);
        assertThat(clock.describeDisagreement()).isEmpty();
    }

    @Test
    void peerWithoutAClockDoesNotOutvoteOneThatDisagrees() {
        ownErrorMicros = DAY_MICROS;
        clock.addSample(2, ClusterClock.NO_CLOCK);
        clock.addSample(3, trueMicros);

        assertThat(clock.advanceTime()).isEqualTo(trueMicros);
    }

    @Test
    void ignoresItsOwnJumpWhileNoPeerHasAClock() {
        sleepNs(10_000_000_000L);
        ownErrorMicros = DAY_MICROS;
        clock.addSample(2, ClusterClock.NO_CLOCK);
        clock.addSample(3, ClusterClock.NO_CLOCK);

        assertThat(clock.advanceTime()).isEqualTo(trueMicros);
    }

    /** A correct clock in a cluster that was idle for a day gives the same inputs. */
    @Test
    @Tag("known-issue")
    void ignoresAClockThatIsWrongFromItsStartWhileNoPeerHasAClock() {
        ownErrorMicros = DAY_MICROS;
        ClusterClock started = new ClusterClock(this, List.of(2, 3), 2);
        started.addSample(2, ClusterClock.NO_CLOCK);
        started.addSample(3, ClusterClock.NO_CLOCK);

        assertThatThrownBy(() -> assertThat(started.advanceTime()).isLessThanOrEqualTo(trueMicros))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(String.valueOf(trueMicros + DAY_MICROS));
    }

    @Override
    public long getMonotonicNs() {
        return monotonicMicros * 1000;
    }

    @Override
    public long getEpochMicros() {
        return trueMicros + ownErrorMicros;
    }

    @Override
    public void sleepNs(long durationNs) {
        trueMicros += durationNs / 1000;
        monotonicMicros += durationNs / 1000;
    }

    private void agreeAndWait() {
        addSamples(0, 0);
        clock.advanceTime();
        sleepNs(10_000_000_000L);
    }

    private void addSamples(long secondErrorMicros, long thirdErrorMicros) {
        clock.addSample(2, trueMicros + secondErrorMicros);
        clock.addSample(3, trueMicros + thirdErrorMicros);
    }
}
