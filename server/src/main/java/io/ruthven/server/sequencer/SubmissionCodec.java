package io.ruthven.server.sequencer;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.wire.Request.Submit;
import io.ruthven.protocol.wire.Response;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.FillResolver;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The share of one session loop in a submission: it prepares the commands for the sequencer and encodes the results. */
public final class SubmissionCodec {
    private static final int MAX_SPARE_BATCH_COUNT = 1024;

    /** Reaches the session loop from the sequencer. */
    final Executor sessionLoop;

    private final BatchParser parser = new BatchParser();
    private final ArrayDeque<PreparedBatch> spareBatches = new ArrayDeque<>();
    private final ByteWriter results = new ByteWriter();
    private final ResultSink resultEncoder =
            (status, position, reason) -> new Result(status, position, reason).encode(results);
    private volatile @Nullable FillResolver resolver;

    SubmissionCodec(Executor sessionLoop) {
        this.sessionLoop = sessionLoop;
    }

    /**
     * Validates and prepares the commands. An invalid one is rejected on its own.
     *
     * @param responder called once, on the session loop
     * @throws MalformedDataException if the boundaries between the commands cannot be determined
     */
    public Submission decodeSubmission(
            Submit request, SubmissionQueue queue, long arrivalNs, Consumer<Response> responder) {
        int byteCount = request.commands().length;
        if (byteCount == 0 || byteCount > Submit.MAX_COMMAND_BYTES) {
            throw new MalformedDataException(
                    "a submission has " + byteCount + " bytes of commands; expected 1 to " + Submit.MAX_COMMAND_BYTES);
        }
        Submission submission = new Submission(this, request, queue, arrivalNs, responder);
        FillResolver currentResolver = resolver;
        ByteReader input = new ByteReader(request.commands());
        while (input.hasRemaining()) {
            PreparedBatch commands = spareBatches.isEmpty() ? new PreparedBatch() : spareBatches.pop();
            submission.addBatch(new SubmittedBatch(submission, input, parser, commands));
            if (currentResolver != null) {
                currentResolver.resolveBatch(commands);
            }
        }
        return submission;
    }

    /** Also recycles the batches of {@code submission}, all of which are decided. */
    byte[] encodeResults(Submission submission) {
        results.clear();
        for (int index = 0; index < submission.batches.size(); index++) {
            PreparedBatch commands = submission.batches.get(index).commands;
            commands.emitResults(resultEncoder);
            if (spareBatches.size() < MAX_SPARE_BATCH_COUNT) {
                commands.clear();
                spareBatches.push(commands);
            }
        }
        return results.toByteArray();
    }

    /** Runs on the sequencer, which itself resolves the batches that arrive while {@code newResolver} is null. */
    void setResolver(@Nullable FillResolver newResolver) {
        resolver = newResolver;
    }
}
