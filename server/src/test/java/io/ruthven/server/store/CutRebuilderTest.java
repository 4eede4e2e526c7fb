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
}
