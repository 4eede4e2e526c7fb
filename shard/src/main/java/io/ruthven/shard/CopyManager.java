package io.ruthven.shard;

import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.DescribeCut;
import io.ruthven.protocol.command.DurabilityCommand;
import io.ruthven.protocol.command.JoinCopies;
import io.ruthven.protocol.command.MigrationCommand;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import io.ruthven.shard.SliceCopies.Copy;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.shard.file.SliceFiles;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a running copy of each assigned slice. The served copies share the <em>main</em> feed. A copy that is new or
 * reloaded replays in a <em>catch-up</em> feed, so it delays no other, and joins the main feed when both are at the same
 * position; see journal/design/slice-repair.md. Runs on the client's loop.
 */
final class CopyManager implements FeedApplier.Host, FileKeeper.Host {
    /** Sees the main feed. */
    interface Listener {
        List<EventTask> startEvent(Watermark watermark, FeedEvent event);

        void onApplied();
    }

    private static final Logger LOG = LoggerFactory.getLogger(CopyManager.class);

    /** About a million changes. */
    private static final long MAIN_QUEUE_BYTES = 24 << 20;

    /** The pages of the main feed wait behind these on the row threads. */
    private static final long CATCH_UP_QUEUE_BYTES = 2 << 20;

    private static final long MIN_RELOAD_DELAY_NS = 100_000_000;
    private static final long MAX_RELOAD_DELAY_NS = 3_200_000_000L;

    private final FeedApplier.Context context;
    private final ClusterLink link;
    private final EventLoop loop;
    private final SliceFiles files;
    private final DivergedCopies diverged;
    private final CopyLoader loader;
    private final Listener listener;

    /** By slice, why a copy was discarded, until its successor is served. */
    private final NavigableMap<Integer, String> repairCauses = new TreeMap<>();

    private SliceAssignment assignment;

    /** Null until the server has loaded its own files. */
    private @Nullable FeedApplier main;

    private @Nullable FeedApplier catchUp;

    /** Whether a batch is loading, or waits for its delay. */
    private boolean isLoading = true;

    private long reloadDelayNs = MIN_RELOAD_DELAY_NS;
    private long loadStartNs;
    private long mainHoldPosition = -1;
    private long catchUpHoldPosition = -1;
    private long holdTimeoutNs;
    private boolean isJoinRequested;

    CopyManager(
            FeedApplier.Context context,
            SliceFiles files,
            OriginLoader origin,
            DivergedCopies diverged,
            Listener listener) {
        this.context = context;
        this.files = files;
        this.diverged = diverged;
        this.listener = listener;
        link = context.link();
        loop = link.getClient().getLoop();
        loader = new CopyLoader(link, files, origin, context.threads());
        assignment = SliceAssignment.fromMap(
                link.getStatus().map(), link.getRegistration().shardId());
    }

    /** Starts the main feed with the copies that need no download. */
    void start() {
        loadStartNs = getNowNs();
        loader.loadCopies(assignment.slices(), false, batch -> {
            LOG.info(
                    "Loaded {} of {} slices in {} ms, and replaying from position {}",
                    batch.copies().size(),
                    assignment.slices().size(),
                    (getNowNs() - loadStartNs) / 1_000_000,
                    batch.start().position());
            isLoading = false;
            main = new FeedApplier(context, this, batch.start(), batch.copies(), MAIN_QUEUE_BYTES);
            reconcileCopies();
            link.refreshStatus();
        });
    }

    /** Discards the copies that the map no longer assigns, and starts to load the missing ones. */
    void reconcileCopies() {
        assignment = SliceAssignment.fromMap(
                link.getStatus().map(), link.getRegistration().shardId());
        streamCopies().filter(copy -> !isAssigned(copy.slice)).toList().forEach(copy -> discardCopy(copy.slice));
        repairCauses.keySet().removeIf(slice -> !isAssigned(slice));
        if (!isLoading && catchUp == null && !listMissingSlices().isEmpty()) {
            isLoading = true;
            loop.schedule(reloadDelayNs, this::loadMissingCopies);
            reloadDelayNs = Math.min(MAX_RELOAD_DELAY_NS, 2 * reloadDelayNs);
        }
    }

    /** Replaces the copy of {@code slice}, if there is one. */
    void repairCopy(int slice, String cause) {
        repairCauses.put(slice, cause);
        discardCopy(slice);
        reconcileCopies();
        link.refreshStatus();
    }

    /** Returns null until the server has loaded its own files. */
    @Nullable
    FeedApplier findMainFeed() {
        return main;
    }

    /** Returns null unless the copy is in the main feed, and that has reached the copy's base. */
    @Nullable
    Copy findServedCopy(int slice) {
        Copy copy = main == null ? null : main.getCopies().get(slice);
        return main != null
                        && copy != null
                        && copy.basePosition <= main.getAppliedWatermark().position()
                ? copy
                : null;
    }

    CopyLoader getLoader() {
        return loader;
    }

    boolean isAssigned(int slice) {
        SliceMap map = link.getStatus().map();
        return slice >= 0
                && slice < map.getSliceCount()
                && map.getShardIds(slice).contains(link.getRegistration().shardId());
    }

    /** Returns why the copies that are being repaired were discarded. */
    Collection<String> getRepairCauses() {
        return repairCauses.values();
    }

    /** Returns the memory of all rows and accounts. */
    long countCopyBytes() {
        return streamCopies().mapToLong(Copy::getByteCount).sum();
    }

    @Override
    public List<Integer> listRankedSlices() {
        return assignment.slices();
    }

    @Override
    public boolean isComputingFile(SliceFileName name) {
        return listFeeds().stream().anyMatch(applier -> applier.isComputingFile(name));
    }

    @Override
    public long getCopyPosition(int slice) {
        for (FeedApplier applier : listFeeds()) {
            Copy copy = applier.getCopies().get(slice);
            if (copy != null) {
                return Math.max(copy.basePosition, applier.getAppliedWatermark().position());
            }
        }
        return -1;
    }

    @Override
    public void rebuildFile(int slice, long position) {
        String cause = "no other server supplies the file of slice " + slice + " at retained checkpoint " + position;
        LOG.warn("Reloading a copy, because {}", cause);
        loader.requireRebuild(slice, position);
        repairCopy(slice, cause);
    }

    @Override
    public List<EventTask> startEvent(FeedApplier applier, Watermark watermark, FeedEvent event) {
        Command command = event.command();
        long position = watermark.position();
        if (command instanceof JoinCopies join
                && join.incarnation().equals(link.getRegistration().incarnation())) {
            holdFeed(applier, position);
        } else if (changesStatus(command)
                && position > link.getStatus().watermark().position()) {
            link.refreshStatus();
        }
        return applier.equals(main) ? listener.startEvent(watermark, event) : List.of();
    }

    @Override
    public boolean isHeld(FeedApplier applier) {
        long position = applier.getDispatchedWatermark().position();
        if (main == null || catchUp == null) {
            return false;
        }
        return applier.equals(main)
                ? position == mainHoldPosition
                : position == catchUpHoldPosition
                        && main.getDispatchedWatermark().position() <= position;
    }

    @Override
    public void onApplied(FeedApplier applier) {
        tryJoinFeeds();
        if (applier.equals(main)) {
            if (catchUp != null) {
                catchUp.dispatchPages();
            }
            listener.onApplied();
        }
    }

    @Override
    public void onFailure(FeedApplier applier, Failure failure) {
        if (failure.code() == ErrorCode.HISTORY_CONFLICT) {
            throw new RolledBackException(link.getRegistration().shardId(), applier.getDispatchedWatermark());
        }
        if (failure.code() != ErrorCode.NOT_FOUND) {
            throw new RequestFailedException(failure.code(), "the replicas refused the feed: " + failure.message());
        }
        LOG.warn("Reloading {} copies, because {}", applier.getCopies().size(), failure.message());
        applier.getCopies().keySet().forEach(this::discardCopy);
        if (applier.equals(main)) {
            main = new FeedApplier(context, this, link.getStatus().watermark(), List.of(), MAIN_QUEUE_BYTES);
        }
        reconcileCopies();
    }

    private static boolean changesStatus(Command command) {
        return command instanceof DurabilityCommand
                || command instanceof MigrationCommand
                || command instanceof AssignCopy
                || command instanceof DescribeCut
                || command instanceof RegisterShard;
    }

    private void loadMissingCopies() {
        loadStartNs = getNowNs();
        loader.loadCopies(listMissingSlices(), true, batch -> {
            isLoading = false;
            if (!batch.copies().isEmpty()) {
                LOG.info(
                        "Loaded {} further slices in {} ms, and replaying them from position {}",
                        batch.copies().size(),
                        (getNowNs() - loadStartNs) / 1_000_000,
                        batch.start().position());
                batch.copies().forEach(copy -> diverged.removeCopy(copy.slice));
                catchUp = new FeedApplier(context, this, batch.start(), batch.copies(), CATCH_UP_QUEUE_BYTES);
                mainHoldPosition = -1;
                requestJoinPeriodically(catchUp, new JoinSchedule());
            }
            reconcileCopies();
            link.refreshStatus();
        });
    }

    /** Under load, the pages of two subscriptions rarely end at the same position, but every event ends a page. */
    private void requestJoinPeriodically(FeedApplier applier, JoinSchedule schedule) {
        tryJoinFeeds();
        if (main == null || !applier.equals(catchUp)) {
            return;
        }
        boolean isDue = schedule.pollJoin(
                applier.getAppliedWatermark().position(),
                main.getAppliedWatermark().position());
        if ((isDue || main.getCopies().isEmpty())
                && !isJoinRequested
                && !isHeld(applier)
                && !isHeld(main)
                && !applier.isReplaying()
                && !main.isReplaying()) {
            isJoinRequested = true;
            holdTimeoutNs = schedule.takeTimeoutNs();
            RegisterShard registration = link.getRegistration();
            link.submitCommand(
                    new JoinCopies(registration.shardId(), registration.incarnation()),
                    result -> isJoinRequested = false);
        }
        loop.schedule(JoinSchedule.POLL_INTERVAL_NS, () -> requestJoinPeriodically(applier, schedule));
    }

    /** A main feed without copies serves nothing, so it waits without a timeout. */
    private void holdFeed(FeedApplier applier, long position) {
        if (catchUp == null || catchUp.isReplayingAt(position)) {
            // The request was for an earlier catch-up feed. The current one cannot join there.
            return;
        }
        if (!applier.equals(main)) {
            catchUpHoldPosition = position;
            return;
        }
        mainHoldPosition = position;
        loop.schedule(holdTimeoutNs, () -> {
            if (mainHoldPosition == position && !applier.getCopies().isEmpty()) {
                mainHoldPosition = -1;
                applier.dispatchPages();
            }
        });
    }

    private void tryJoinFeeds() {
        if (main == null
                || catchUp == null
                || !catchUp.getAppliedWatermark().equals(catchUp.getDispatchedWatermark())
                || !catchUp.getAppliedWatermark().equals(main.getDispatchedWatermark())
                || catchUp.isReplaying()) {
            return;
        }
        Map<Integer, Copy> joined = catchUp.getCopies();
        catchUp.close();
        catchUp = null;
        main.addCopies(joined.values());
        repairCauses.keySet().removeAll(joined.keySet());
        LOG.info(
                "Serving {} further slices from position {}, {} ms after the start of their load",
                joined.size(),
                main.getDispatchedWatermark().position(),
                (getNowNs() - loadStartNs) / 1_000_000);
        reloadDelayNs = MIN_RELOAD_DELAY_NS;
        reconcileCopies();
    }

    private void discardCopy(int slice) {
        for (FeedApplier applier : listFeeds()) {
            Copy copy = applier.getCopies().get(slice);
            if (copy != null) {
                applier.removeCopy(slice);
                context.threads().discardCopy(copy);
            }
        }
        if (main != null && catchUp != null && catchUp.getCopies().isEmpty()) {
            catchUp.close();
            catchUp = null;
            main.dispatchPages();
        }
        context.cuts().getKeptCuts().removeSlice(slice);
        files.disownFiles(slice);
    }

    private List<Integer> listMissingSlices() {
        return assignment.slices().stream()
                .filter(slice -> getCopyPosition(slice) < 0)
                .toList();
    }

    private List<FeedApplier> listFeeds() {
        return Stream.of(main, catchUp).filter(Objects::nonNull).toList();
    }

    private Stream<Copy> streamCopies() {
        return listFeeds().stream().flatMap(applier -> applier.getCopies().values().stream());
    }

    private long getNowNs() {
        return link.getClient().getPlatform().getClock().getMonotonicNs();
    }
}
