package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.DescribeCut;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.runtime.EventLoop;
import io.ruthven.state.catalog.HeaderHashes;
import io.ruthven.storage.file.CorruptFileException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports this replica's checksums through the log, and stops the replica if another value is confirmed. */
public final class ChecksumAudit {
    private static final long FIRST_RETRY_DELAY_NS = 25_000_000;
    private static final long MAX_RETRY_DELAY_NS = 400_000_000;

    private final ReplicatedLog raft;
    private final Applier applier;
    private final EventLoop loop;
    private final LongConsumer checkpointListener;
    private final Set<ChecksumReport> unconfirmed = new LinkedHashSet<>();
    private final Set<HeaderReport> unconfirmedHeaders = new LinkedHashSet<>();

    /** {@code checkpointListener} receives the position of each checkpoint of this replica that the log confirms. */
    public ChecksumAudit(ReplicatedLog raft, Applier applier, EventLoop loop, LongConsumer checkpointListener) {
        this.checkpointListener = checkpointListener;
        this.raft = raft;
        this.applier = applier;
        this.loop = loop;
    }

    /** {@code description} is logged with the report of a past cut. */
    public void reportChecksum(ChecksumReport own, @Nullable DescribeCut description) {
        if (unconfirmed.add(own)) {
            proposeWhileNeeded(
                    () -> {
                        compareWithLog(own);
                        return unconfirmed.contains(own);
                    },
                    () -> description != null && applier.getState().getCuts().isRecentPastCut(own.position())
                            ? new Command[] {description, own}
                            : new Command[] {own},
                    FIRST_RETRY_DELAY_NS);
        }
    }

    /** The caller compares {@code own} with the confirmed hashes, which may have to be read from the history. A past cut also logs {@code description} and {@code sliceDigests}. */
    public void reportHeader(HeaderReport own, DescribeCut description, long[] sliceDigests) {
        if (unconfirmedHeaders.add(own)) {
            proposeWhileNeeded(
                    () -> keepIfUnconfirmed(own),
                    () -> applier.getState().getCuts().isRecentPastCut(own.position())
                            ? new Command[] {description, own.withSliceDigests(sliceDigests)}
                            : new Command[] {own},
                    FIRST_RETRY_DELAY_NS);
        }
    }

    public static void compareHeader(HeaderReport own, HeaderHashes confirmed) {
        if (!HeaderHashes.of(own).equals(confirmed)) {
            throw new DivergenceException(own, confirmed);
        }
    }

    public void onChecksumConfirmed() {
        List.copyOf(unconfirmed).forEach(this::compareWithLog);
    }

    /** A leader change can lose a forwarded proposal. */
    private void proposeWhileNeeded(BooleanSupplier isNeeded, Supplier<Command[]> commands, long retryDelayNs) {
        if (!isNeeded.getAsBoolean()) {
            return;
        }
        if (raft.isServing()) {
            raft.forwardProposal(EntryPayload.encodeInternal(commands.get()));
        }
        loop.schedule(
                retryDelayNs,
                () -> proposeWhileNeeded(isNeeded, commands, Math.min(2 * retryDelayNs, MAX_RETRY_DELAY_NS)));
    }

    private boolean keepIfUnconfirmed(HeaderReport own) {
        boolean isUnconfirmed = !applier.isLoaded()
                || applier.getState().getPosition() < own.position()
                || (applier.getState().getCuts().isUnconfirmed(own.position())
                        && applier.getState().findConfirmedHeader(own.position()) == null);
        if (!isUnconfirmed) {
            unconfirmedHeaders.remove(own);
        }
        return isUnconfirmed;
    }

    private void compareWithLog(ChecksumReport own) {
        if (!applier.isLoaded() || applier.getState().getPosition() < own.position()) {
            return;
        }
        String confirmed;
        try {
            confirmed = applier.getState().findChecksum(own.subject(), own.position());
        } catch (CorruptFileException e) {
            // The catalog is being repaired, and the next retry compares again.
            return;
        }
        if (confirmed == null || confirmed.equals(own.checksum())) {
            unconfirmed.remove(own);
            if (confirmed != null && own.subject() == ChecksumReport.Subject.CHECKPOINT) {
                checkpointListener.accept(own.position());
            }
        } else if (!confirmed.isEmpty()) {
            throw new DivergenceException(own, confirmed);
        }
    }
}
