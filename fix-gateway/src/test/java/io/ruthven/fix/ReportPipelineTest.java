package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.PURCHASE;
import static io.ruthven.fix.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ReportPipelineTest {
    @Test
    void filesThatAccumulateDuringOneBookingAreBookedAsOneBatchInOrder(@TempDir Path directory) throws Exception {
        ModelCluster cluster = new ModelCluster();
        GatewaySettings settings = GatewayFixture.loadSettings(directory);
        GatewayStore store = new GatewayStore(settings);
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        cluster.beforeNextSubmission.set(resumption::join);
        AtomicInteger batchCount = new AtomicInteger();
        ReportBooker booker = new ReportBooker(settings, cluster, new NameCache(settings, cluster));

        try (ReportPipeline pipeline = new ReportPipeline(booker, store, batchCount::incrementAndGet)) {
            for (int number = 1; number <= 4; number++) {
                pipeline.addReport(new ReceivedReport(
                        number, ReportBookerTest.frameReport("17=E" + number + "|150=F|" + PURCHASE)));
                pipeline.persistBatch(number + 1);
            }
            List<Path> files = store.backlog.listFiles();
            resumption.complete(null);
            assertThat(files).hasSize(4);
            waitUntil(() -> store.backlog.listFiles().isEmpty());
        }

        assertThat(cluster.appliedIds).map(id -> id.substring(0, 2)).containsExactly("E1", "E2", "E3", "E4");
        assertThat(batchCount).hasValue(2);
    }
}
