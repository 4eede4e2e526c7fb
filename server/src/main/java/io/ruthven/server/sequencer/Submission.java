package io.ruthven.server.sequencer;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CommandValidator;
import io.ruthven.protocol.wire.Request.Submit;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One validated {@link Submit}. A session loop creates it; afterwards only the sequencer uses it. */
public final class Submission {
    private static final int TYPICAL_RESULT_BYTES = 7;
    private static final int RESULT_SLACK_BYTES = 10;

    final Submit request;
    final SubmissionQueue queue;
    final long arrivalNs;
    final List<CommandRun> runs = new ArrayList<>(1);
    final ByteWriter results;

    private final Consumer<Response> responder;
    private int commandCount;
    private int completedRunCount;
    private boolean answered;

    /**
     * Validates the commands. An invalid one is rejected on its own.
     *
     * @param responder called once, on the sequencer
     * @throws MalformedDataException if the boundaries between the commands cannot be determined
     */
    public Submission(
            Submit request,
            SubmissionQueue queue,
            CommandValidator validator,
            long arrivalNs,
            Consumer<Response> responder) {
        int byteCount = request.commands().length;
        if (byteCount == 0 || byteCount > Submit.MAX_COMMAND_BYTES) {
            throw new MalformedDataException(
                    "a submission has " + byteCount + " bytes of commands; expected 1 to " + Submit.MAX_COMMAND_BYTES);
        }
        this.request = request;
        this.queue = queue;
        this.arrivalNs = arrivalNs;
        this.responder = responder;
        ByteReader commands = new ByteReader(request.commands());
        while (commands.hasRemaining()) {
            CommandRun run = new CommandRun(this, commands, validator);
            commandCount += run.getCommandCount();
            runs.add(run);
        }
        results = new ByteWriter(commandCount * TYPICAL_RESULT_BYTES + RESULT_SLACK_BYTES);
    }

    int getCommandCount() {
        return commandCount;
    }

    /** Counts one run as decided. After the last, sends the results and returns true. */
    boolean completeRun(Watermark applied) {
        if (++completedRunCount < runs.size()) {
            return false;
        }
        sendResponse(new Response.Results(applied, results.toByteArray()));
        return true;
    }

    /** Fails this submission and the rest of its attempt, which must not overtake it. */
    void fail(Response.Failure failure) {
        queue.refuseAttempt(request.attempt(), failure);
        sendResponse(failure);
    }

    private void sendResponse(Response response) {
        if (!answered) {
            answered = true;
            responder.accept(response);
        }
    }
}
