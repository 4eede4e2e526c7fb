package io.ruthven.rows.cut;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.rows.position.PositionSnapshot;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state at the position of a cut. Its receiver either renders it or calls {@link #discard}.
 *
 * @param previousEndOfDayPosition the position of the latest earlier end-of-day cut, or 0
 * @param sources in ascending order of trade date, then source
 * @param instruments in ascending order of ID; the same object while unchanged, so that its encoding is reused
 * @param accounts likewise
 */
public record CutSource(
        CutInfo info,
        long previousEndOfDayPosition,
        List<SourceStatistics> sources,
        Collection<Instrument> instruments,
        Collection<Account> accounts,
        @Nullable MarksVersion marks,
        CompletionStage<PositionSnapshot> positions) {
    /** Closes the position snapshot without rendering it. */
    public void discard() {
        positions.thenAccept(PositionSnapshot::close);
    }
}
