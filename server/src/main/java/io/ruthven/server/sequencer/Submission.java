package io.ruthven.server.sequencer;

import io.ruthven.protocol.wire.Request.Submit;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One validated {@link Submit}. A session loop creates it; until it is answered, only the sequencer uses it. */
public final class Submission {
    final Submit request;
    final SubmissionQueue queue;
    final long arrivalNs;
    final List<SubmittedBatch> batches = new ArrayList<>(1);

    private final SubmissionCodec codec;
    private final Consumer<Response> responder;
    private int commandCount;
    private int completedBatchCount;
    private boolean answered;

    Submission(
            SubmissionCodec codec,
            Submit request,
            SubmissionQueue queue,
            long arrivalNs,
            Consumer<Response> responder) {
        this.codec = codec;
        this.request = request;
        this.queue = queue;
        this.arrivalNs = arrivalNs;
        this.responder = responder;
    }

    void addBatch(SubmittedBatch batch) {
        batches.add(batch);
        commandCount += batch.commands.getCommandCount();
    }

    int getCommandCount() {
        return commandCount;
    }

    /** Counts one batch as decided. After the last, returns true and passes the batches back to the session loop. */
    boolean completeBatch(Watermark applied) {
        if (++completedBatchCount < batches.size()) {
            return false;
        }
        answerOnce(() -> responder.accept(new Response.Results(applied, codec.encodeResults(this))));
        return true;
    }

    /** Fails this submission and the rest of its attempt, which must not overtake it. */
    void fail(Response.Failure failure) {
        queue.refuseAttempt(request.attempt(), failure);
        answerOnce(() -> responder.accept(failure));
    }

    private void answerOnce(Runnable answer) {
        if (!answered) {
            answered = true;
            codec.sessionLoop.execute(answer);
        }
    }
}
