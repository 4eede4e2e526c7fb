package io.ruthven.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.cut.PartPool;
import io.ruthven.rows.cut.PieceRenderer;
import io.ruthven.rows.cut.RenderedPiece;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.slice.Slice;
import io.ruthven.server.settings.ShardSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeptCutsTest {
    private final PieceRenderer renderer = new PieceRenderer(Runnable::run, 1, new PartPool(0), () -> {});
    private final KeptCuts cuts = new KeptCuts(new ShardSettings(1, 1, 1, 3, 100));

    @Test
    void releasesTheOldestCutBeyondTheCount() {
        RenderedPiece oldest = addCut(1);
        for (long position = 2; position <= 4; position++) {
            addCut(position);
            cuts.recordRendered(position, 1);
        }

        assertThat(listKeptPositions()).containsExactly(2L, 3L, 4L);
        assertThat(oldest.tryRetain()).isFalse();
    }

    @Test
    void freesMemoryBeforeTheNextCutIsRendered() {
        for (long position = 1; position <= 2; position++) {
            addCut(position);
            cuts.recordRendered(position, 40);
        }
        assertThat(listKeptPositions()).containsExactly(1L, 2L);

        addCut(3);

        assertThat(listKeptPositions()).containsExactly(2L, 3L);
    }

    @Test
    void keepsTheNewestRenderedCutWhateverItsSize() {
        addCut(1);
        cuts.recordRendered(1, 1000);
        addCut(2);
        assertThat(listKeptPositions()).containsExactly(1L, 2L);

        cuts.recordRendered(2, 1000);

        assertThat(listKeptPositions()).containsExactly(2L);
    }

    @Test
    void predictsGrowthBetweenCutsUntilOneIsEvicted() {
        assertThat(cuts.predictGrownBytes(35)).isEqualTo(35);
        addCut(1);
        assertThat(cuts.predictGrownBytes(35)).isZero();
        cuts.recordRendered(1, 40);
        assertThat(cuts.predictGrownBytes(35)).isEqualTo(80);

        addCut(2);
        cuts.recordRendered(2, 40);

        assertThat(cuts.predictGrownBytes(35)).isZero();
    }

    private RenderedPiece addCut(long position) {
        RenderedPiece piece = renderer.renderSlice(new Slice(new PagePool()).takeSnapshot());
        cuts.addCut(position, 1, Map.of(0, piece));
        return piece;
    }

    private List<Long> listKeptPositions() {
        return LongStream.rangeClosed(1, 4)
                .filter(position -> cuts.findPiece(position, 0) != null)
                .boxed()
                .toList();
    }
}
