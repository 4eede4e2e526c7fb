package io.ruthven.state;

import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.booking.Ledger;
import io.ruthven.state.booking.context.HistoryRecorder;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.history.FillHistory;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;

/** The parts of the state, wired together. */
final class ReplicatedState {
    private final Catalogs catalogs;
    private final FillHistory history;
    private final PositionStore positions;
    private final HistoryRecorder recorder;

    /** Volatile for the threads that resolve runs. */
    private volatile Ledger ledger;

    ReplicatedState(
            Catalogs catalogs, FillHistory history, PositionStore positions, List<SourceStatistics> statistics) {
        this.catalogs = catalogs;
        this.history = history;
        this.positions = positions;
        this.recorder = new HistoryRecorder(
                history, catalogs.getLog(), () -> catalogs.getDigests().toArray());
        this.ledger = new Ledger(catalogs, history, recorder, positions, statistics);
        attachChangeDigests();
    }

    Catalogs getCatalogs() {
        return catalogs;
    }

    PositionStore getPositions() {
        return positions;
    }

    HistoryRecorder getRecorder() {
        return recorder;
    }

    Ledger getLedger() {
        return ledger;
    }

    void applyGenesis(Genesis genesis) {
        checkVersion(genesis);
        boolean isFirst = catalogs.getLog().getGenesis() == null;
        int previousVersion = catalogs.getLog().getVersion();
        ShardCatalog shards = catalogs.findCopies();
        if (shards != null
                && !genesis.clusterId()
                        .equals(Objects.requireNonNull(catalogs.getLog().getGenesis())
                                .clusterId())) {
            // A restored cluster has the voters' rows of a migration, but not its shard servers.
            if (!abandonMigration()) {
                shards.clearServers();
            }
        }
        catalogs.getLog().setGenesis(genesis);
        if (isFirst) {
            // No command applies before the first genesis, so the unseeded tables are empty.
            history.setHashSeed(genesis.hashSeed());
            ledger = new Ledger(catalogs, history, recorder, positions, List.of());
        } else if (previousVersion == 1 && catalogs.getLog().getVersion() > 1) {
            ledger.activateVersion2();
        } else if (previousVersion == 2 && catalogs.getLog().getVersion() > 2) {
            ledger.lockVersion2Units();
        }
        if (!isFirst && previousVersion < 3 && catalogs.getLog().getVersion() >= 3) {
            ledger.activateVersion3();
        }
    }

    /** Requires that there has never been a row. */
    void startSharding(StartSharding start) {
        catalogs.startSharding(start);
        ledger = new Ledger(catalogs, history, recorder, positions, ledger.getSourceStatistics());
        attachChangeDigests();
    }

    void startMigration(StartSharding start) {
        catalogs.startMigration(start);
        attachChangeDigests();
    }

    /** Does {@link Catalogs#abandonMigration}. */
    boolean abandonMigration() {
        boolean isAbandoned = catalogs.abandonMigration();
        attachChangeDigests();
        return isAbandoned;
    }

    private void attachChangeDigests() {
        ShardCatalog shards = catalogs.findCopies();
        recorder.setChangeDigests(shards == null ? null : shards.getChangeDigests());
    }

    /** Returns the cut that the current command took. */
    CutSource createCutSource() {
        long position = catalogs.getLog().getPosition();
        CutInfo cut = catalogs.getCuts().findCut(position);
        if (cut == null) {
            throw new IllegalStateException("the command at position " + position + " took no cut");
        }
        return createCutSource(cut);
    }

    CutSource createCutSource(CutInfo cut) {
        EndOfDay endOfDay = cut.endOfDay();
        ReferenceCatalog reference = catalogs.getReference().copy();
        ShardCatalog shards = catalogs.findShards();
        long[] sliceDigests = new long[shards == null ? 0 : shards.getMap().getSliceCount()];
        if (shards != null) {
            RecentDigests.computeDigests(catalogs, shards, sliceDigests);
        }
        return new CutSource(
                cut,
                catalogs.getCuts().getEndOfDayPositionBefore(endOfDay == null ? LocalDate.MAX : endOfDay.tradeDate()),
                ledger.getSourceStatistics(),
                reference.getInstruments(),
                catalogs.findShards() == null ? reference.getAccounts() : List.of(),
                reference.getAttributes(),
                catalogs.getMarks().findCutMarks(cut.marksVersion(), reference),
                positions.takeSnapshot(),
                () -> CutSplits.listEntries(reference),
                sliceDigests,
                catalogs.getDigests().toArray());
    }

    static void checkVersion(Genesis genesis) {
        if (genesis.stateMachineVersion() > StateMachine.VERSION) {
            throw new UnsupportedOperationException("state machine version " + genesis.stateMachineVersion()
                    + " is newer than the supported version " + StateMachine.VERSION);
        }
    }
}
