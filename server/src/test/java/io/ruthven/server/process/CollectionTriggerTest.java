package io.ruthven.server.process;

import static io.ruthven.server.process.CollectionTrigger.MIN_GARBAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CollectionTriggerTest {
    private long objectBytes = 1000;
    private long slabBytes;
    private long garbageBytes;
    private final CollectionTrigger trigger = new CollectionTrigger(
            24L << 30, () -> objectBytes + slabBytes + garbageBytes, () -> slabBytes, () -> garbageBytes = 0);

    @Test
    void collectsOnceTheHeapHasGrownByTheLimit() {
        garbageBytes = MIN_GARBAGE_BYTES - 1;
        trigger.collectIfDue();
        assertThat(garbageBytes).isPositive();

        objectBytes++;
        trigger.collectIfDue();
        assertThat(garbageBytes).isZero();
        assertThat(trigger.estimateRetainedBytes()).isEqualTo(1001);
    }

    @Test
    void allowsALargeStateAThirdOfItsSizeAsGarbage() {
        objectBytes = 6L << 30;
        trigger.collectIfDue();
        garbageBytes = (2L << 30) - 1;
        trigger.collectIfDue();
        assertThat(garbageBytes).isPositive();

        garbageBytes++;
        trigger.collectIfDue();
        assertThat(garbageBytes).isZero();
    }

    @Test
    void countsNewSlabsButNoGarbageAsRetained() {
        garbageBytes = 5000;
        slabBytes = 300;
        assertThat(trigger.estimateRetainedBytes()).isEqualTo(1300);
    }

    @Test
    void noticesMemoryThatAnotherCollectionHasFreed() {
        objectBytes = 400;
        trigger.collectIfDue();
        garbageBytes = 5000;
        assertThat(trigger.estimateRetainedBytes()).isEqualTo(400);
    }
}
