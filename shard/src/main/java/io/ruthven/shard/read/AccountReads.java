package io.ruthven.shard.read;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.CheckedAnswers;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.read.RowEncoder;
import io.ruthven.rows.slice.Slice;
import io.ruthven.shard.extension.ShardContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the read of one account, once its copy has passed the client's watermark. */
final class AccountReads {
    private final ShardContext context;
    private final String serverName;

    /** The highest position at which a page of each term has ended. The feed does not show where a term ends. */
    private final Map<Long, Long> lastPositionsByTerm = new ConcurrentHashMap<>();

    AccountReads(ShardContext context, String serverName) {
        this.context = context;
        this.serverName = serverName;
    }

    void recordApplied() {
        Watermark applied = context.getAppliedWatermark();
        lastPositionsByTerm.merge(applied.term(), applied.position(), Math::max);
    }

    void answerRead(Query.Positions query, Watermark minimum, Responder responder) {
        int slice = Slices.getSlice(query.accountId(), context.getSliceCount());
        context.readCopy(slice, minimum.position(), responder, (watermark, copy) -> {
            if (containsHistory(watermark, minimum)) {
                responder.respond(readAccount(query, watermark, copy));
            } else {
                // The client then asks a voter, which either advances its watermark or reports the conflict.
                responder.fail(
                        ErrorCode.UNAVAILABLE,
                        serverName + " is in term " + watermark.term() + ", and cannot confirm position "
                                + minimum.position() + " of term " + minimum.term());
            }
        });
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
}
