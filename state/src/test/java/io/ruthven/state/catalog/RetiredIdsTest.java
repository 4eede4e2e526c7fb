package io.ruthven.state.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.IdBlock;
import io.ruthven.rows.collection.IdBitmap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetiredIdsTest {
    @Test
    void idsRetiredInAnyOrderMergeIntoOneBlock() {
        List<Integer> ids = new ArrayList<>(IntStream.range(64, 704).boxed().toList());
        Collections.shuffle(ids, new Random(1));
        RetiredIds retired = RetiredIds.EMPTY;
        for (int count = 1; count <= ids.size(); count++) {
            ByteWriter writer = new ByteWriter();
            retired.withId(ids.get(count - 1)).encode(writer);
            retired = RetiredIds.decode(new ByteReader(writer.toByteArray()));

            IdBitmap bitmap = new IdBitmap();
            RetiredIds.decodeBitmap(new ByteReader(writer.toByteArray()), bitmap);
            ByteWriter bitmapWriter = new ByteWriter();
            RetiredIds.encodeBitmap(bitmap, bitmapWriter);
            assertThat(bitmap.getIdCount()).isEqualTo(count);
            assertThat(bitmapWriter.toByteArray()).isEqualTo(writer.toByteArray());

            int[] expected =
                    ids.stream().limit(count).mapToInt(id -> id).sorted().toArray();
            assertThat(IntStream.range(0, 800).filter(retired::containsId).toArray())
                    .isEqualTo(expected);
            assertThat(IntStream.range(0, 800)
                            .filter(IdBlock.toPredicate(retired))
                            .toArray())
                    .isEqualTo(expected);
        }
        assertThat(retired).containsExactly(new IdBlock(1, 10, -1));
    }
}
