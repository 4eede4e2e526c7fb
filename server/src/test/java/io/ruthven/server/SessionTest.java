package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.ADMINISTRATOR;
import static io.ruthven.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Invalid and excessive input from an authenticated client. Closing the cluster asserts that no replica has stopped. */
class SessionTest {
    @AutoClose
    private static final InProcessCluster CLUSTER = new InProcessCluster(ReplicaListener.NONE);

    private static final ReadBarrier NO_BARRIER = new ReadBarrier(Watermark.NONE, false);

    @AutoClose
    private final RawSession session = CLUSTER.openLeaderSession(ADMINISTRATOR);

    static Stream<Named<byte[]>> listMalformedFrames() {
        return Stream.of(
                Named.of("unknown type", new byte[] {99, 1}),
                Named.of("truncated request", new byte[] {2, 1}),
                Named.of("trailing byte", new byte[] {3, 1, 0}),
                Named.of("response", RawSession.encodeFrame(new Response.Done())),
                Named.of("no commands", encodeSubmit(new byte[0])),
                Named.of("command beyond the frame", encodeSubmit(new byte[] {5, 1})),
                Named.of("too many command bytes", encodeSubmit(new byte[Request.Submit.MAX_COMMAND_BYTES + 1])));
    }

    @AfterEach
    void assertClusterAcceptsFills() {
        CLUSTER.applyCommand(CLUSTER.createFill(1));
    }

    @ParameterizedTest
    @MethodSource("listMalformedFrames")
    void malformedFrameGetsAnErrorAndClosesTheConnection(byte[] frame) {
        session.sendFrame(frame);

        assertThat(((Response.Failure) session.awaitResponse()).code()).isEqualTo(ErrorCode.MALFORMED_REQUEST);
        waitUntil("the connection closes", session::isClosed);
    }

    @Test
    void announcesPacingOnceManySessionsSubmit() {
        List<RawSession> sessions = Stream.generate(() -> CLUSTER.openLeaderSession(ADMINISTRATOR))
                .limit(40)
                .toList();
        assertThat(sessions).allMatch(idle -> idle.getMaxPacingIntervalMicros() == 0);

        waitUntil("a pacing notice", () -> {
            sessions.forEach(gateway -> gateway.sendFrame(
                    RawSession.encodeFrame(gateway.createSubmit(RawSession.encodeCommands(CLUSTER.createFill(1))))));
            sessions.forEach(RawSession::awaitResponse);
            return sessions.stream().allMatch(gateway -> gateway.getMaxPacingIntervalMicros() == 3200);
        });
        sessions.forEach(RawSession::close);
    }

    @Test
    void oversizedFrameClosesTheConnection() {
        session.sendFrame(new byte[2 * Request.Submit.MAX_COMMAND_BYTES]);

        waitUntil("the connection closes", session::isClosed);
    }

    @Test
    void answersOfSeveralFragmentsArriveWholeBesideEachOther() {
        List<Account> accounts = IntStream.range(1_000_000, 1_030_000)
                .mapToObj(id -> new Account(id, "n".repeat(50) + id, "d".repeat(50)))
                .toList();
        ReferenceDataLoader.loadAccounts(CLUSTER.getClient(), accounts).join();

        var first = CLUSTER.getClient().listAccounts();
        var second = CLUSTER.getClient().listAccounts();

        assertThat(first.join().value())
                .filteredOn(account -> account.id() >= 1_000_000)
                .isEqualTo(accounts);
        assertThat(second.join().value()).isEqualTo(first.join().value());
    }

    @Test
    void resultsKeepTheirOrderWhenSomeCommandsBypassTheLog() {
        Fill applied = CLUSTER.createFill(1);
        long originalPosition = CLUSTER.applyCommand(applied);
        ByteWriter commands = new ByteWriter();
        for (Fill fill : List.of(CLUSTER.createFill(1), applied, CLUSTER.createFill(1))) {
            fill.encode(commands);
            commands.writeBytes(new byte[] {(byte) CommandType.FILL.getCode()});
        }

        List<Result> results =
                RawSession.decodeResults(session.sendRequest(session.createSubmit(commands.toByteArray())));

        long position = results.get(0).position();
        Result malformed = Result.ofRejected(Reason.MALFORMED);
        assertThat(results)
                .containsExactly(
                        Result.ofApplied(position),
                        malformed,
                        Result.ofDuplicate(originalPosition),
                        malformed,
                        Result.ofApplied(position + 1),
                        malformed);
    }

    @Test
    void refusalAlsoRefusesTheRestOfItsAttempt() {
        Fill fill = CLUSTER.createFill(1);
        Request.Submit valid = session.createSubmit(fill.toBytes());

        assertThat(session.findError(
                        new Request.Submit(valid.term() + 1, valid.attempt(), Watermark.NONE, valid.commands())))
                .isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(session.findError(valid)).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(session.submitCommands(fill)).extracting(Result::status).containsExactly(Status.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"1, 99", "1000000000, 1", "-1, 1"})
    void watermarkFromAnotherHistoryFailsReadsAndSubmissions(long position, long term) {
        Watermark watermark = new Watermark(position, term);
        Request.Submit submit = session.createSubmit(CLUSTER.createFill(1).toBytes());

        assertThat(session.findError(new Request.Read(new ReadBarrier(watermark, false), Query.Table.ACCOUNTS)))
                .isEqualTo(ErrorCode.HISTORY_CONFLICT);
        assertThat(session.findError(new Request.Submit(submit.term(), submit.attempt(), watermark, submit.commands())))
                .isEqualTo(ErrorCode.HISTORY_CONFLICT);
    }

    @Test
    void clientThatReadsNoResponsesIsHeldBackAloneAndLosesNothing() {
        session.submitCommands(IntStream.range(100, 1000)
                .mapToObj(id -> new PutAccount(new Account(id, "x".repeat(250), "")))
                .toArray(Command[]::new));
        Fill fill = CLUSTER.createFill(1);
        int readCount = 500;

        // The answers total over 100 MB, far more than the session's limit and the sockets' buffers.
        session.setReadEnabled(false);
        for (int index = 0; index < readCount; index++) {
            session.sendFrame(RawSession.encodeFrame(new Request.Read(NO_BARRIER, Query.Table.ACCOUNTS)));
        }
        session.sendFrame(RawSession.encodeFrame(session.createSubmit(fill.toBytes())));
        for (int index = 0; index < readCount; index++) {
            CLUSTER.getClient().query(Query.Table.ACCOUNTS).join();
        }
        Result overtaking = CLUSTER.getClient().submit(fill).join();
        session.setReadEnabled(true);

        assertThat(overtaking.status()).isEqualTo(Status.APPLIED);
        assertThat(Stream.generate(session::awaitResponse)
                        .filter(response -> !(response instanceof Response.Answer answer) || answer.isLast())
                        .limit(readCount + 1)
                        .filter(response -> !(response instanceof Response.Answer))
                        .map(RawSession::decodeResults))
                .containsExactly(List.of(Result.ofDuplicate(overtaking.position())));
    }

    @Test
    void everyRequestWithExtremeValuesIsAnswered() {
        long[] values = {
            0,
            1,
            Integer.MAX_VALUE,
            Long.MAX_VALUE,
            Long.MIN_VALUE,
            -1,
            CLUSTER.applyCommand(new CreateCut("extreme", ""))
        };
        for (long first : values) {
            for (long second : values) {
                listRequests(first, second)
                        .forEach(request ->
                                assertThat(session.sendRequest(request)).isNotNull());
            }
        }
    }

    private static List<Request> listRequests(long first, long second) {
        int count = (int) second & Integer.MAX_VALUE;
        return List.of(
                new Request.Read(new ReadBarrier(new Watermark(first, second), true), Query.Table.SUMMARY),
                new Request.Read(NO_BARRIER, new Query.Positions((int) first & Integer.MAX_VALUE, count)),
                new Request.Read(NO_BARRIER, new Query.Fill(new byte[count % 1000])),
                new Request.Read(NO_BARRIER, new Query.History(first, second, HistoryFilter.ofRows(count, 0, true))),
                new Request.GetCutPart(first, count),
                new Request.GetCutManifest(first),
                new Request.ListFiles(first),
                new Request.FetchFile("../log/hard-state", first, count),
                new Request.Bootstrap(new UUID(first, second)),
                new Request.ForceQuorum(List.of(new Request.ForceQuorum.Voter(count & 0xFF, new UUID(first, second)))),
                new Request.TransferLeadership(0xFF));
    }

    private static byte[] encodeSubmit(byte[] commands) {
        return RawSession.encodeFrame(new Request.Submit(1, 1, Watermark.NONE, commands));
    }
}
