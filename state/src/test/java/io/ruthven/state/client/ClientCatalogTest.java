package io.ruthven.state.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.ClientSequence;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientCatalogTest {
    private static final Result REJECTED = Result.ofRejected(Reason.CUT_NOT_FOUND);
    private static final Result OUT_OF_ORDER = Result.ofUnknown(Reason.OUT_OF_ORDER);

    private static final Fill FILL =
            Fill.of(new FillId(LocalDate.of(2026, 3, 3), 1, "a"), 1, 1, BigDecimal.ONE, BigDecimal.ONE);

    private int version = 3;
    private ClientCatalog catalog = new ClientCatalog(() -> version);
    private long nextClientId = 100;
    private long position;

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void restoredCatalogHasEachPendingResultAndRefusesSkippedCommands(int version) {
        this.version = version;
        logCommand(7, 0, 0, Result.ofApplied(1));
        logCommand(7, 1, 0, Result.ofApplied(2));
        logCommand(7, 3, 0, REJECTED);
        restoreCatalog();

        assertThat(LongStream.range(0, 5).mapToObj(sequence -> catalog.findResult(7, sequence)))
                .containsExactly(Result.ofApplied(1), Result.ofApplied(2), OUT_OF_ORDER, REJECTED, null);
    }

    /** Under version 2, the gaps between the results count too. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void resultsBeyondTheLimitBecomeUnknownAndAreNotEvaluatedAgain(int version) {
        this.version = version;
        int resultCount = ClientCatalog.MAX_RANGE_COUNT + (version == 2 ? 0 : 4096);
        for (int sequence = 0; sequence < 2 * resultCount; sequence += 2) {
            logCommand(7, sequence, 0, REJECTED);
        }

        assertThat(catalog.findResult(7, 0)).isEqualTo(OUT_OF_ORDER);
        assertThat(catalog.findResult(7, 2L * resultCount - 2)).isEqualTo(REJECTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void evictsTheLeastRecentlyActiveClient(int version) {
        this.version = version;
        for (int clientId = 1; clientId <= ClientTable.MAX_CLIENT_COUNT; clientId++) {
            logCommand(clientId, 0, 0, REJECTED);
        }
        logCommand(1, 1, 1, REJECTED);
        logCommand(-1, 0, 0, REJECTED);

        assertThat(LongStream.of(-1, 2, 3).mapToObj(clientId -> catalog.findResult(clientId, 0)))
                .containsExactly(REJECTED, version == 2 ? null : OUT_OF_ORDER, REJECTED);
        assertThat(LongStream.of(-1, 1, 2, 3).map(catalog::getNextSequence))
                .containsExactly(1L, 2L, version == 2 ? 0L : 1L, 1L);
        assertThat(catalog.findResult(1, 1)).isEqualTo(REJECTED);
    }

    @Test
    void retryOfAnEvictedClientIsNotEvaluatedAgainEvenAfterItReturns() {
        logRejectedFill();
        logOtherClients(ClientTable.MAX_CLIENT_COUNT);
        restoreCatalog();

        assertThat(catalog.getNextSequence(1)).isEqualTo(1);
        assertThat(catalog.findResult(1, 0)).isEqualTo(OUT_OF_ORDER);
        assertThat(catalog.findResult(1, 1)).isNull();
        beginEntry(1, 1, 0);
        assertThat(catalog.findResult(1, 0)).isEqualTo(OUT_OF_ORDER);
    }

    @Test
    void clientThatItsOwnEntryEvictsIsNotEvaluatedAgain() {
        ByteWriter ranges = new ByteWriter();
        for (int index = 0; index <= ClientTable.MAX_CLIENT_COUNT; index++) {
            SequenceRange.encode(ranges, new ClientSequence(index + 1L, 0, 0), 0, index, 1);
        }
        catalog.beginEntry(ranges.toByteArray(), 0, 1);
        catalog.recordResult(1, FILL, REJECTED);

        assertThat(catalog.findResult(1, 0)).isEqualTo(OUT_OF_ORDER);
    }

    @Test
    void tombstoneOfARejectedFillExpiresOnlyAfterItsDateCloses() {
        logRejectedFill();
        restoreCatalog();
        logOtherClients(ClientTable.MAX_CLIENT_COUNT);
        restoreCatalog();

        catalog.closeDatesBefore(FILL.id().getEpochDay());
        logOtherClients(2 * Tombstones.GENERATION_SIZE);
        assertThat(catalog.findResult(1, 0)).isEqualTo(OUT_OF_ORDER);

        catalog.closeDatesBefore(FILL.id().getEpochDay() + 1);
        logOtherClients(2 * Tombstones.GENERATION_SIZE);
        assertThat(catalog.findResult(1, 0)).isNull();
    }

    /** A gap in a client's numbers stands for duplicates, which are not logged. */
    @Test
    void duplicatesDoNotDiscardARejection() {
        logRejectedFill();
        for (int count = 1; count <= 80_000; count++) {
            beginEntry(1, 2L * count, 0);
        }

        assertThat(catalog.findResult(1, 0)).isEqualTo(REJECTED);
        assertThat(catalog.findResult(1, 1)).isEqualTo(OUT_OF_ORDER);
    }

    @Test
    @Tag("known-issue")
    void commandWithoutAnIdentityIsNotEvaluatedAgainAfterAnyNumberOfClients() {
        logCommand(1, 0, 0, REJECTED);
        assertThat(catalog.findResult(1, 0)).isEqualTo(REJECTED);
        logOtherClients(ClientTable.MAX_CLIENT_COUNT + 2 * Tombstones.GENERATION_SIZE);

        assertThatThrownBy(() -> assertThat(catalog.findResult(1, 0)).isNotNull())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("not to be null");
    }

    private void restoreCatalog() {
        ClientCatalog copy = new ClientCatalog(() -> version);
        catalog.copyTo(copy);
        ByteWriter writer = new ByteWriter();
        copy.encode(writer);
        catalog = new ClientCatalog(() -> version);
        catalog.decode(new ByteReader(writer.toByteArray()));
    }

    private void logRejectedFill() {
        beginEntry(1, 0, 0);
        catalog.recordResult(position, FILL, REJECTED);
    }

    private void logOtherClients(int clientCount) {
        for (int count = 0; count < clientCount; count++) {
            logCommand(nextClientId++, 0, 0, REJECTED);
        }
    }

    private void logCommand(long clientId, long sequence, long oldestPending, Result result) {
        beginEntry(clientId, sequence, oldestPending);
        catalog.recordResult(position, new ReleaseCut(1), result);
    }

    private void beginEntry(long clientId, long sequence, long oldestPending) {
        ByteWriter ranges = new ByteWriter();
        SequenceRange.encode(ranges, new ClientSequence(clientId, sequence, oldestPending), 0, 0, 1);
        catalog.beginEntry(ranges.toByteArray(), 0, ++position);
    }
}
