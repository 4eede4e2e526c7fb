package io.ruthven.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import org.junit.jupiter.api.Test;

class RebuildMemoryTest {
    @Test
    void rebuildThatFitsOnlyAloneIsRetryableAndThenReusesTheTable() {
        RebuildMemory memory =
                new RebuildMemory(() -> new PositionStore(PositionSettings.createSmall(1), Runnable::run));
        memory.setHeapCheck(byteCount -> byteCount <= 100_000);
        RebuildMemory.Reservation first = memory.createReservation(1);
        PositionStore table = first.allocateTable(5000);

        RebuildMemory.Reservation second = memory.createReservation(2);
        assertThatThrownBy(() -> second.allocateTable(5000))
                .isInstanceOfSatisfying(
                        RequestFailedException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
        second.releaseHeap();
        first.releaseHeap();

        assertThat(memory.createReservation(2).allocateTable(5000)).isSameAs(table);
    }
}
