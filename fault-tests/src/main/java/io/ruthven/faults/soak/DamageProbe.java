package io.ruthven.faults.soak;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Damages a different block in every replica's copy of an old checkpoint, and reads its cut while a trade date runs. */
record DamageProbe(LocalCluster cluster, TradeDateDriver driver) {
    JsonObject measureRepair() throws IOException {
        Map.Entry<Long, String> cut = driver.getFirstSampledEndOfDay();
        String name = SealedFileNames.formatName(SealedFileNames.CHECKPOINTS, cut.getKey());
        List<Path> copies = cluster.getReplicaIds().stream()
                .map(id -> cluster.getReplica(id).getDataDirectory().resolve(name))
                .toList();
        // The replaced voter may still be fetching its cold files.
        if (!Polling.waitUntil(Duration.ofMinutes(10), () -> copies.stream().allMatch(Files::exists))) {
            throw new AssertionError("a replica lacks " + name);
        }
        byte[] expected = Files.readAllBytes(copies.get(0));
        for (int index = 0; index < copies.size(); index++) {
            try (RandomAccessFile file = new RandomAccessFile(copies.get(index).toFile(), "rws")) {
                file.seek((index + 1L) * DataFile.BLOCK_BYTES);
                file.write(new byte[DataFile.BLOCK_BYTES]);
            }
        }
        long startNs = System.nanoTime();
        CompletableFuture<Double> readMs = CompletableFuture.supplyAsync(() -> {
            cluster.getReplicaIds().forEach(id -> verifyCutOfReplica(id, cut));
            return MaintenanceProbe.getElapsedMs(startNs);
        });
        driver.runTradeDate(false, null);
        JsonObject result = new JsonObject().put("cut_from_every_replica_ms", readMs.join());
        for (Path copy : copies) {
            if (!Arrays.equals(Files.readAllBytes(copy), expected)) {
                throw new AssertionError(copy + " was not repaired");
            }
        }
        return result.put("copies_repaired", copies.size());
    }

    private void verifyCutOfReplica(int replicaId, Map.Entry<Long, String> cut) {
        try (RuthvenClient client = RuthvenClient.connect(
                ClusterConfig.load(cluster.getConfigFile()), ClientSettings.DEFAULT.withReplica(replicaId))) {
            TradeDateDriver.verifyCut(client, cut.getKey(), cut.getValue());
        }
    }
}
