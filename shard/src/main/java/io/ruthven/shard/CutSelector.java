package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.wire.Query;
import io.ruthven.runtime.Clock;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells a server that is behind which cuts it may skip: those that other copies have confirmed, except the newest. A
 * cut that may be skipped stays so, and so an old answer of the voters only causes needless work.
 */
final class CutSelector {
    private static final int NEWEST_CUT_COUNT = 3;
    private static final long MAX_ANSWER_AGE_NS = 1_000_000_000;

    /** Far more than the cuts that the leader admits while earlier ones are unconfirmed. */
    private static final int LISTED_CUT_COUNT = CutPage.MAX_CUT_COUNT;

    private final RuthvenClient client;
    private final Clock clock;
    private final Set<Long> requiredPositions = new HashSet<>();
    private long answerPosition;
    private long answerNs;

    CutSelector(RuthvenClient client) {
        this.client = client;
        this.clock = client.getPlatform().getClock();
    }

    boolean canSkipCut(long position) {
        return position <= answerPosition && !requiredPositions.contains(position);
    }

    /** Returns whether a recent answer covers the cut at {@code position}. */
    boolean isCurrent(long position) {
        return position <= answerPosition && clock.getMonotonicNs() - answerNs < MAX_ANSWER_AGE_NS;
    }

    /** Asks the voters, and then runs {@code onDone} on the client's loop, also after a failure. */
    void refreshCuts(Runnable onDone) {
        var unused = client.query(new Query.Cuts(Long.MAX_VALUE, LISTED_CUT_COUNT, true))
                .whenComplete((answer, failure) -> client.getLoop().execute(() -> {
                    if (failure == null) {
                        selectCuts(
                                answer.position(),
                                CutPage.decode(new ByteReader(answer.value())).cuts());
                    }
                    onDone.run();
                }));
    }

    private void selectCuts(long position, List<CutInfo> newestFirst) {
        answerPosition = position;
        answerNs = clock.getMonotonicNs();
        requiredPositions.clear();
        for (int index = 0; index < newestFirst.size(); index++) {
            if (index < NEWEST_CUT_COUNT || !newestFirst.get(index).isConfirmed()) {
                requiredPositions.add(newestFirst.get(index).position());
            }
        }
    }
}
