package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.RowValue;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.ShardCatalog;

/** Describes the rows that the voters drop at the end of a migration; see journal/design/migration.md. */
record DroppedRows(InstrumentTable instruments, ReferenceCatalog reference, ShardCatalog shards) {
    /**
     * Records in {@link #shards} which instruments and keys may have rows. It scans {@code positions} only if a row may be
     * large, or opened after {@code minEpochDay}.
     *
     * @param maxOpeningEpochDay this replica's bound on the dates of opening positions
     */
    ExceptionalRows describeRows(PositionStore positions, int minEpochDay, int maxOpeningEpochDay) {
        boolean needsScan = maxOpeningEpochDay > minEpochDay;
        boolean hasRows = false;
        int[] instrumentIds = instruments.getIds().copyKeysByIndex();
        for (int index = 0; index < instrumentIds.length; index++) {
            int instrumentId = instrumentIds[index];
            // After a retirement, whether an instrument has rows depends on restarts, but its units are locked.
            if (instrumentId != 0 && (instruments.hasRows(index) || reference.hasLockedUnits(instrumentId))) {
                hasRows = true;
                instruments.markHasRows(index);
                shards.markHasRows(instrumentId);
                needsScan |= RowValue.isLarge(instruments.getQuantityBound(index), instruments.getCashBound(index));
            }
        }
        if (hasRows) {
            shards.getHighestKeys().includeAccounts(reference.getMaxAccountId());
        }
        ExceptionalRows exceptions = new ExceptionalRows(minEpochDay);
        if (needsScan) {
            positions.startScan(() -> new ExceptionalRows(minEpochDay)).get().forEach(exceptions::addAll);
        }
        return exceptions;
    }
}
