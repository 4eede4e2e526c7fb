package io.ruthven.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.storage.file.DataFile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileServerTest {
    /** The caller is an event loop that also sends cuts and the feeds of learners. */
    @Test
    void readsAHotFileOnAWorker() {
        StoreFixture replica = new StoreFixture(1);
        replica.applyThrough(20);
        String name = CheckpointFiles.formatName(replica.checkpointChecksums.lastKey());
        List<Response> responses = new ArrayList<>();

        replica.store.fetchFile(
                new Request.FetchFile(name, 0, DataFile.BLOCK_BYTES), (response, onCopied) -> responses.add(response));

        assertThat(responses).isEmpty();
        replica.fireTimers();
        assertThat(responses).singleElement().isInstanceOf(Response.Data.class);
    }
}
