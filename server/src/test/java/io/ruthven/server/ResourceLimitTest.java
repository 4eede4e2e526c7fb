package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.ADMINISTRATOR;
import static io.ruthven.server.InProcessCluster.GATEWAY;
import static io.ruthven.server.InProcessCluster.GATEWAY_SOURCE;
import static io.ruthven.server.InProcessCluster.READER;
import static io.ruthven.server.InProcessCluster.TRADE_DATE;
import static io.ruthven.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.server.cut.CutSettings;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.storage.file.MemoryDirectory;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResourceLimitTest {
    private static final long DISK_BYTES = 1L << 30;

    /** Just below the reserve of the small settings. */
    private static final long LOW_FREE_BYTES = 240 << 10;

    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE);

    private final RawSession gateway = cluster.openLeaderSession(GATEWAY);
    private final Fill fill = cluster.createFill(GATEWAY_SOURCE);

    @ParameterizedTest
    @EnumSource(names = {"DISK_FULL", "MEMORY_FULL"})
    void leaderAtALimitHandsOverToAHealthyFollower(ErrorCode limit) {
        int limitedId = cluster.getLeaderId();

        setLimitReached(limitedId, limit, true);

        waitUntil("another replica leads", () -> cluster.getLeaderId() != limitedId);
        cluster.applyCommand(fill);
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_FULL", "MEMORY_FULL"})
    void loadsAreRefusedAtALimit(ErrorCode limit) {
        RawSession administrator = cluster.openLeaderSession(ADMINISTRATOR);
        cluster.getFollowerIds().forEach(id -> setLimitReached(id, limit, true));
        waitUntil("fills are refused", () -> submitFill() == limit);

        assertThat(List.<Command>of(
                        new PutAccount(new Account(2, "second", "")),
                        new PutInstrument(new Instrument(2, "SECOND", BigDecimal.ONE))))
                .map(command -> administrator.findError(administrator.createSubmit(command.toBytes())))
                .containsOnly(limit);
        assertThat(cluster.getClient().listAccounts().join().value()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_FULL", "MEMORY_FULL"})
    void leaderAtALimitWithoutAHealthyMajorityRefusesFillsButServesReadsAndEndOfDay(ErrorCode limit) {
        cluster.stopReplica(cluster.getFollowerIds().get(0));
        cluster.applyCommand(fill);
        setLimitReached(cluster.getLeaderId(), limit, true);
        waitUntil("fills are refused", () -> submitFill() == limit);
        RuthvenClient client = cluster.getClient();
        LocalDate nextDate = TRADE_DATE.plusDays(1);

        long position =
                cluster.applyCommand(new PinEndOfDay(nextDate, "eod", "", CreateCut.FORMAT_VERSION, false, true));
        try (CutClient cuts = new CutClient(client, 1);
                Cut cut = cuts.getCut(position).join()) {
            assertThat(cut.getRowCount()).isEqualTo(1);
        }
        List<PositionRow> rows = client.readPositions(1).join().value();
        assertThat(gateway.findError(
                        gateway.createSubmit(cluster.createFill(GATEWAY_SOURCE).toBytes())))
                .isEqualTo(limit);
        cluster.applyCommand(new CloseDates(nextDate, position, "", true));

        assertThat(client.readPositions(1).join().value()).hasSize(1).isEqualTo(rows);
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_FULL", "MEMORY_FULL"})
    void followersAtALimitStopFillsOnlyWhileNoMajorityRemains(ErrorCode limit) {
        List<Integer> followerIds = cluster.getFollowerIds();
        followerIds.forEach(id -> setLimitReached(id, limit, true));
        waitUntil("fills are refused", () -> submitFill() == limit);

        setLimitReached(followerIds.get(0), limit, false);

        waitUntil("fills are accepted", () -> submitFill() == null);
    }

    @Test
    void diskReserveGrowsWithTheCheckpoint() {
        String name = "n".repeat(50);
        IntStream.range(2, 2000)
                .mapToObj(id -> cluster.getClient().submit(new PutAccount(new Account(id, name + id, ""))))
                .toList()
                .forEach(result -> assertThat(result.join().isSuccess()).isTrue());
        long position = cluster.applyCommand(new Checkpoint());
        waitUntil(
                "every replica has the checkpoint",
                () -> cluster.getClient().getStatus().join().replicas().stream()
                        .allMatch(replica -> replica.checkpointPosition() >= position));

        // The deletion of the log before the checkpoint frees space at any time.
        waitUntil("fills are refused", () -> {
            cluster.getFollowerIds().forEach(id -> setFreeBytes(id, LOW_FREE_BYTES + (180 << 10)));
            return submitFill() == ErrorCode.DISK_FULL;
        });
    }

    @Test
    void oneSubmissionCannotExceedTheLimitOfCutsInProgress() {
        int maxCutCount = CutSettings.createSmall().maxCutsInProgress();
        RawSession reader = cluster.openLeaderSession(READER);
        byte[] commands = RawSession.encodeCommands(createCuts(1000).toArray(Command[]::new));

        reader.sendRequest(reader.createSubmit(commands));

        cluster.applyCommand(cluster.createFill(GATEWAY_SOURCE));
        assertThat(cluster.getClient().listCuts().join().value())
                .isNotEmpty()
                .filteredOn(cut -> !cut.isConfirmed())
                .size()
                .isLessThanOrEqualTo(maxCutCount);
    }

    @Test
    void clientCompletesABurstOfReadsAboveTheLimitOfRows() {
        RuthvenClient client = cluster.getClient();
        int rowCount = 3000;
        List<CompletableFuture<Result>> results = IntStream.range(100, 100 + rowCount)
                .boxed()
                .flatMap(id -> Stream.<Command>of(
                        new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE)),
                        Fill.of(
                                new FillId(TRADE_DATE, GATEWAY_SOURCE, "row-" + id),
                                1,
                                id,
                                BigDecimal.ONE,
                                BigDecimal.ONE)))
                .map(client::submit)
                .toList();
        assertThat(results).map(CompletableFuture::join).allMatch(Result::isSuccess);

        List<CompletableFuture<Integer>> sizes = Stream.generate(() ->
                        client.readPositions(1).thenApply(rows -> rows.value().size()))
                .limit(400)
                .toList();
        assertThat(sizes).map(CompletableFuture::join).containsOnly(rowCount);
    }

    @Test
    void clientCompletesABurstOfCutsAboveTheLimit() {
        List<CompletableFuture<Result>> results =
                createCuts(100).map(cluster.getClient()::submit).toList();

        assertThat(results).map(CompletableFuture::join).allMatch(Result::isSuccess);
    }

    private static Stream<CreateCut> createCuts(int cutCount) {
        return IntStream.range(0, cutCount).mapToObj(index -> new CreateCut("cut-" + index, ""));
    }

    /** Repeats one fill, so that polling takes no disk space. */
    private ErrorCode submitFill() {
        return gateway.findError(gateway.createSubmit(fill.toBytes()));
    }

    private void setLimitReached(int replicaId, ErrorCode limit, boolean isReached) {
        if (limit == ErrorCode.MEMORY_FULL) {
            cluster.getReplica(replicaId).setMemoryLow(isReached);
            return;
        }
        setFreeBytes(replicaId, isReached ? LOW_FREE_BYTES : DISK_BYTES);
    }

    private void setFreeBytes(int replicaId, long freeBytes) {
        MemoryDirectory disk = cluster.getDisk(replicaId);
        disk.setCapacityBytes(DISK_BYTES);
        disk.setCapacityBytes(DISK_BYTES - disk.getFreeBytes() + freeBytes);
    }
}
