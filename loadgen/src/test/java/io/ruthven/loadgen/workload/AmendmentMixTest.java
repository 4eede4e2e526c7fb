package io.ruthven.loadgen.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AmendmentMixTest {
    private static final int SEQUENCE_COUNT = 200_000;

    @ParameterizedTest
    @EnumSource
    void eachAmendmentHasAnEarlierFillOfItsOwn(AmendmentMix.OriginalAge age) {
        for (int percent = 1; percent <= AmendmentMix.MAX_PERCENT; percent++) {
            AmendmentMix mix = new AmendmentMix(percent, age);
            BitSet amendments = new BitSet();
            BitSet originals = new BitSet();
            int laterOriginalCount = 0;
            for (int sequence = 0; sequence < SEQUENCE_COUNT; sequence++) {
                long original = mix.findAmendedSequence(percent, sequence);
                if (original != AmendmentMix.NO_ORIGINAL) {
                    amendments.set(sequence);
                    originals.set((int) original);
                    laterOriginalCount += original >= sequence ? 1 : 0;
                }
            }

            assertThat(amendments.cardinality()).isEqualTo(SEQUENCE_COUNT * percent / 100 - 512);
            assertThat(originals.cardinality()).as("percent %d", percent).isEqualTo(amendments.cardinality());
            assertThat(originals.intersects(amendments))
                    .as("percent %d", percent)
                    .isFalse();
            assertThat(laterOriginalCount).as("percent %d", percent).isZero();
        }
    }
}
