package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.Resend;
import io.ruthven.protocol.command.SourceActivity;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.StateMachine;
import io.ruthven.state.prepare.PreparedBatch;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Remembers the last duplicate of each trade date and source, so that an end of day sees a source that is resending. */
public final class ResendTracker {
    private static final long SOURCE_MASK = 0xFFFF;

    private static final class Entry {
        int epochDay;
        long position;
        long timestampMicros;
        long term;
        long sequenceNumber;
    }

    /** The key is the epoch day above the source. */
    private final NavigableMap<Long, Entry> entries = new TreeMap<>();

    private final BitSet unpolledSources = new BitSet();
    private long resendCount;
    private long term;
    private long timestampMicros;

    /** The entry that each source has used last. A source mostly resends one date. */
    private @Nullable Entry[] latestEntries = new Entry[0];

    /** Sets the term and the log time of the duplicates that are recorded next. */
    void beginProposal(long term, long timestampMicros) {
        this.term = term;
        this.timestampMicros = timestampMicros;
    }

    /** Records the duplicates of a decided {@code batch} whose logged commands follow {@code previousPosition}. */
    void recordDuplicates(PreparedBatch batch, long previousPosition) {
        int unloggedCount = 0;
        for (int index = batch.findSingleApplyCommand(0);
                index < batch.getCommandCount();
                index = batch.findSingleApplyCommand(index + 1)) {
            if (batch.getStatus(index) == Status.DUPLICATE) {
                recordCommand(batch, index, previousPosition + index - unloggedCount);
            }
            unloggedCount += batch.hasEarlyResult(index) ? 1 : 0;
        }
    }

    void recordResend(int epochDay, int source, long position) {
        if (source >= latestEntries.length) {
            latestEntries = Arrays.copyOf(latestEntries, 2 * source + 1);
        }
        Entry entry = latestEntries[source];
        if (entry == null || entry.epochDay != epochDay) {
            entry = entries.computeIfAbsent(((long) epochDay << Short.SIZE) | source, unused -> new Entry());
            entry.epochDay = epochDay;
            latestEntries[source] = entry;
        }
        unpolledSources.set(source);
        entry.position = position;
        entry.timestampMicros = timestampMicros;
        entry.term = term;
        entry.sequenceNumber = ++resendCount;
    }

    /** Also forgets the dates before {@code firstOpenDate}. */
    public List<Resend> listResends(LocalDate firstOpenDate) {
        entries.headMap(firstOpenDate.toEpochDay() << Short.SIZE).clear();
        return entries.entrySet().stream()
                .map(entry -> createResend(entry.getKey(), entry.getValue()))
                .toList();
    }

    private List<Resend> listUnpolledResends(LocalDate firstOpenDate) {
        entries.headMap(firstOpenDate.toEpochDay() << Short.SIZE).clear();
        List<Resend> resends = new ArrayList<>();
        for (Long first = entries.ceilingKey(0L); first != null; first = entries.higherKey(first | SOURCE_MASK)) {
            long dateKey = first & ~SOURCE_MASK;
            unpolledSources.stream().forEach(source -> {
                Entry entry = entries.get(dateKey | source);
                if (entry != null) {
                    resends.add(createResend(dateKey | source, entry));
                }
            });
        }
        return resends;
    }

    private static Resend createResend(long key, Entry entry) {
        return new Resend(
                LocalDate.ofEpochDay(key >>> Short.SIZE),
                (int) (key & SOURCE_MASK),
                entry.position,
                entry.timestampMicros,
                entry.term,
                entry.sequenceNumber);
    }

    boolean hasUnpolledResends() {
        return !unpolledSources.isEmpty();
    }

    /** Returns the duplicates that {@code state} lacks, for each source of which one has another date than its last activity there. Examines only the sources with a duplicate since the last call. */
    List<Resend> pollDateChanges(StateMachine state) {
        LedgerSummary summary = state.getSummary(unpolledSources.stream());
        List<SourceActivity> logged =
                SourceActivity.listActivities(summary, state.getSources().getResends());
        Map<Integer, List<SourceActivity>> loggedBySource =
                logged.stream().collect(Collectors.groupingBy(SourceActivity::source));
        List<Resend> unlogged = listUnpolledResends(summary.firstOpenDate()).stream()
                .filter(resend -> resend.source() != FillId.BACK_OFFICE_SOURCE
                        && followsItsDate(resend, loggedBySource.getOrDefault(resend.source(), List.of())))
                .toList();
        unpolledSources.clear();
        Map<Integer, SourceActivity> latest = SourceActivity.selectLatestBySource(logged);
        Set<Integer> changedSources = unlogged.stream()
                .filter(resend -> !latest.getOrDefault(resend.source(), SourceActivity.of(resend))
                        .tradeDate()
                        .equals(resend.tradeDate()))
                .map(Resend::source)
                .collect(Collectors.toSet());
        return unlogged.stream()
                .filter(resend -> changedSources.contains(resend.source()))
                .toList();
    }

    /** Returns whether {@code resend} follows all {@code activities} of its trade date. */
    private static boolean followsItsDate(Resend resend, List<SourceActivity> activities) {
        return activities.stream()
                .filter(activity -> activity.tradeDate().equals(resend.tradeDate()))
                .allMatch(activity -> SourceActivity.ARRIVAL_ORDER.compare(activity, SourceActivity.of(resend)) < 0);
    }

    private void recordCommand(PreparedBatch batch, int index, long position) {
        if (batch.hasOnlyFills(index)) {
            int fillIndex = batch.getFirstFill(index);
            recordResend(
                    batch.getFills().getEpochDay(fillIndex), batch.getFills().getSource(fillIndex), position);
            return;
        }
        Command command = batch.getCommand(index);
        if ((command instanceof Group group ? group.members().get(0) : command) instanceof Booking booking) {
            recordResend(booking.id().getEpochDay(), booking.id().source(), position);
        }
    }
}
