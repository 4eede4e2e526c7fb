package io.ruthven.state.booking.trade;

import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.booking.context.ChainLink;
import io.ruthven.state.booking.context.HistoryRecorder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's view of amendment chains. Chains live in the append-only fill history, so that neither memory nor
 * checkpoints grow with the number of amendments: revision 0 of an amendment's identity is its {@link ChainLink}, and
 * revisions 1 to n of a fill's identity are its states. The last is current, and each correction that attached under
 * version 3 is the winner of one.
 */
public final class ChainStore {
    private final HistoryRecorder recorder;
    private final Map<FillId, Chain> chains = new LinkedHashMap<>();
    private final Map<FillId, ChainLink> newLinks = new LinkedHashMap<>();
    private final Map<FillId, ChainLink> knownLinks = new HashMap<>();

    public ChainStore(HistoryRecorder recorder) {
        this.recorder = recorder;
    }

    Chain createChain(Fill fill, long position) {
        Chain chain = new Chain(fill, position, 0, Chain.State.UNAMENDED);
        chains.put(fill.id(), chain);
        return chain;
    }

    /** Returns the chain of an applied fill of an open date. */
    public Chain getChain(FillId rootId) {
        return chains.computeIfAbsent(rootId, id -> loadChain(Objects.requireNonNull(recorder.findBooking(id))));
    }

    /** Returns the link of {@code id}, or null if it is unknown or a pending amendment. */
    @Nullable
    ChainLink findLink(FillId id) {
        if (knownLinks.containsKey(id)) {
            return knownLinks.get(id);
        }
        HistoryEntry entry = chains.containsKey(id) ? null : recorder.findBooking(id);
        if (entry != null && entry.command() instanceof Fill) {
            chains.put(id, loadChain(entry));
        }
        return chains.containsKey(id)
                ? new ChainLink(id, 0)
                : recorder.findChain(id, ChainLink.REVISION, ChainLink::decode);
    }

    /** Requires that the revision exists. */
    Chain.State readRevision(FillId rootId, int revision) {
        return Objects.requireNonNull(recorder.findChain(rootId, revision, Chain.State::decode));
    }

    void addLink(FillId amendmentId, ChainLink link) {
        newLinks.put(amendmentId, link);
        cacheLink(amendmentId, link);
    }

    /** Makes {@link #findLink} return {@code link}, even if the date of {@code id} has closed. Records nothing. */
    void cacheLink(FillId id, ChainLink link) {
        knownLinks.put(id, link);
    }

    public void recordChanges() {
        newLinks.forEach((id, link) -> recorder.recordChain(id, ChainLink.REVISION, link::encode));
        chains.values().forEach(chain -> chain.recordIfChanged(recorder));
    }

    /** Finds the latest revision by galloping: the step doubles after a hit and halves after a miss. */
    private Chain loadChain(HistoryEntry rootEntry) {
        Fill root = (Fill) rootEntry.command();
        int revision = 0;
        Chain.State state = Chain.State.UNAMENDED;
        for (int step = 1; step > 0; ) {
            Chain.State later = recorder.findChain(root.id(), revision + step, Chain.State::decode);
            if (later == null) {
                step /= 2;
            } else {
                state = later;
                revision += step;
                step *= 2;
            }
        }
        return new Chain(root, rootEntry.position(), revision, state);
    }
}
