package io.ruthven.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import org.junit.jupiter.api.Test;

class CutRebuilderTest {
    @Test
    void rebuildWithoutFreeHeapIsRefusedAndALaterOneSucceeds() {
        StoreFixture replica = StoreFixture.createAtIndex(18);
        long position = replica.cutChecksums.lastKey();

        replica.store.setHeapCheck(byteCount -> false);
        assertThat(replica.rebuildCut(position)
                        .handle((checksum, failure) ->
                                RequestFailedException.fromCause(failure).getCode()))
                .isCompletedWithValue(ErrorCode.MEMORY_FULL);

        replica.store.setHeapCheck(byteCount -> byteCount > 0);
        assertThat(replica.rebuildCut(position))
                .isCompletedWithValue(replica.cutChecksums.get(position).join());
    }

    @Test
    void rebuildOfMoreRowsThanExpectedIsRefused() {
        StoreFixture replica = StoreFixture.createAtIndex(1);
        replica.applyThrough(4);
        long position = replica.state.stateMachine().getPosition();
        // Stands for a retirement: the live table no longer shows how many rows the past position has.
        replica.state.stateMachine().getPositions().removeAllRows();
        replica.store.setHeapCheck(byteCount -> byteCount < 1000);

        assertThat(replica.rebuildCut(position)
                        .handle((checksum, failure) -> failure == null
                                ? checksum
                                : RequestFailedException.fromCause(failure).getCode()))
                .isCompletedWithValue(ErrorCode.MEMORY_FULL);
    }
}
