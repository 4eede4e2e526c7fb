package io.ruthven.state;

import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Result;
import io.ruthven.state.booking.trade.StatelessRules;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.state.prepare.RetryFinder;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RetryFinderTest {
    private final StateFixture fixture = new StateFixture();
    private final RetryFinder finder = fixture.machine.createRetryFinder();
    private final Fill fill = createFill("a", "10", "5");
    private final long position = fixture.requireApplied(fill);

    @Test
    void answersOnlyAFillWithTheBytesOfItsOriginal() {
        assertThat(findAnswer(finder, fill)).contains(Result.ofDuplicate(position));
        assertThat(findAnswer(finder, createFill("a", "11", "5"))).isEmpty();
        assertThat(findAnswer(finder, createFill("b", "10", "5"))).isEmpty();
    }

    @Test
    void leavesACancelledFillToTheSequencer() {
        fixture.requireApplied(createCancel("c", "a"));
        assertThat(findAnswer(finder, fill)).isEmpty();
    }

    @Test
    void leavesAFillOfAClosedDateToTheSequencer() {
        fixture.closeDatesBefore(1);
        assertThat(findAnswer(finder, fill)).isEmpty();
    }

    @Test
    void ignoresAnOriginalWhoseCommandIsStillBeingApplied() {
        assertThat(findAnswer(new RetryFinder(fixture.history, () -> position - 1, StatelessRules::new), fill))
                .isEmpty();
    }

    private Optional<Result> findAnswer(RetryFinder retryFinder, Fill retry) {
        PreparedBatch batch = StateFixture.parseBatch(retry.toBytes());
        fixture.machine.createResolver().resolveBatch(batch);
        assertThat(retryFinder.answerRetries(batch, () -> {})).isTrue();
        return batch.hasEarlyResult(0)
                ? Optional.of(StateFixture.getResults(batch).get(0))
                : Optional.empty();
    }
}
