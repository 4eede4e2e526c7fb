package io.ruthven.shard.read;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.CheckedAnswers;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.read.RowEncoder;
import io.ruthven.rows.slice.Slice;
import io.ruthven.shard.extension.ShardContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Answers the read of one account, once its copy has passed the client's watermark and has the replicas' digest. */
final class AccountReads {
    /** A copy that catches up passes positions of which the replicas keep no digests. A read tries this many. */
    private static final int MAX_ATTEMPT_COUNT = 8;

    private final ShardContext context;
    private final CopyVerifier verifier;
    private final Executor loop;
    private final String serverName;

    /** The highest position at which a page of each term has ended. The feed does not show where a term ends. */
    private final Map<Long, Long> lastPositionsByTerm = new ConcurrentHashMap<>();

    AccountReads(ShardContext context, CopyVerifier verifier, String serverName) {
        this.verifier = verifier;
        loop = context.getClient().getLoop();
        this.context = context;
        this.serverName = serverName;
    }

    void recordApplied() {
        Watermark applied = context.getAppliedWatermark();
        lastPositionsByTerm.merge(applied.term(), applied.position(), Math::max);
    }

    void answerRead(Query.Positions query, Watermark minimum, Responder responder) {
        new Read(query, responder).startAttempt(minimum);
    }

    private boolean containsHistory(Watermark current, Watermark minimum) {
        return minimum.term() == 0
                || minimum.term() == current.term()
                || minimum.position() <= lastPositionsByTerm.getOrDefault(minimum.term(), -1L);
    }

    /** An undefined account fails, because an empty answer would look like a flat position. */
    private static Response readAccount(Query.Positions query, Watermark watermark, Slice copy) {
        ByteWriter answer = new ByteWriter();
        copy.visitAccountRows(
                query.accountId(),
                query.instrumentId(),
                (key, balance, scales) -> RowEncoder.encodeRow(key, balance, scales, answer));
        return answer.getLength() == 0 && copy.findAccount(query.accountId()) == null
                ? new Response.Failure(ErrorCode.NOT_FOUND, "account " + query.accountId() + " is not defined")
                : CheckedAnswers.createAnswer(watermark, answer);
    }

    private final class Read {
        private final Query.Positions query;
        private final Responder responder;
        private final int slice;
        private int attemptCount;

        Read(Query.Positions query, Responder responder) {
            this.query = query;
            this.responder = responder;
            slice = Slices.getSlice(query.accountId(), context.getSliceCount());
        }

        void startAttempt(Watermark minimum) {
            attemptCount++;
            context.readCopy(slice, minimum.position(), responder, (watermark, copy) -> {
                if (containsHistory(watermark, minimum)) {
                    Response response = readAccount(query, watermark, copy);
                    long digest = copy.getDigest();
                    loop.execute(() -> sendIfVerified(watermark, digest, response));
                } else {
                    // The client then asks a voter, which either advances its watermark or reports the conflict.
                    fail("is in term " + watermark.term() + ", and cannot confirm position " + minimum.position()
                            + " of term " + minimum.term());
                }
            });
        }

        private void sendIfVerified(Watermark watermark, long digest, Response response) {
            var unused = verifier.verifyCopies(watermark, Map.of(slice, digest)).whenComplete((slices, error) -> {
                if (error != null) {
                    retryOrFail(watermark, RequestFailedException.fromCause(error));
                } else if (slices.contains(slice)) {
                    responder.respond(response);
                } else {
                    fail("has a wrong copy of slice " + slice);
                }
            });
        }

        private void retryOrFail(Watermark watermark, RequestFailedException failure) {
            if (failure.getCode() == ErrorCode.NOT_FOUND && attemptCount < MAX_ATTEMPT_COUNT) {
                startAttempt(new Watermark(watermark.position() + 1, 0));
            } else {
                fail("finds that " + failure.getMessage());
            }
        }

        private void fail(String predicate) {
            responder.fail(ErrorCode.UNAVAILABLE, serverName + " " + predicate);
        }
    }
}
