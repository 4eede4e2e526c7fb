package io.ruthven.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.server.copy.CopyTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SubmissionPipelineTest {
    @AutoClose
    private final Platform platform = new NioPlatform();

    private final Queue<Runnable> loopTasks = new ArrayDeque<>();
    private final List<Runnable> admissionTasks = new ArrayList<>();
    private final SubmissionCodec codec = new SubmissionCodec(
            null,
            new CopyTable().createFilter(),
            25 << 20,
            platform.getClock(),
            loopTasks::add,
            loopTasks::add,
            admissionTasks::add);

    @Test
    void frameOfCutRequestsReservesABatchForEach() {
        while (!codec.boundaryBudget.isExhausted()) {
            codec.boundaryBudget.reserveCommands(1000);
        }
        codec.boundaryBudget.releaseCommands(4 * Request.Submit.MAX_COMMAND_COUNT);

        Command cut = new CreateCut("request", "");
        submitCommands(cut, 5000);
        submitCommands(cut, 5000);
        assertThat(admissionTasks).hasSize(1);

        submitCommands(cut, 1);
        submitCommands(new AdvanceLogTime(), 5000);
        assertThat(admissionTasks).hasSize(3);
    }

    @Test
    void framesOfEmptyCommandsOnManyConnectionsStayUnparsedBeyondTheBudget() {
        for (int connection = 0; connection < 16; connection++) {
            submitFrame(new byte[Request.Submit.MAX_COMMAND_COUNT]);
        }
        // A parsed frame takes about 3 MiB.
        assertThat(admissionTasks).hasSize(8);

        submitFrame(new byte[1]);
        assertThat(admissionTasks).hasSize(9);
    }

    private void submitCommands(Command command, int commandCount) {
        ByteWriter commands = new ByteWriter();
        for (int index = 0; index < commandCount; index++) {
            command.encode(commands);
        }
        submitFrame(commands.toByteArray());
    }

    /** Uses a new connection. */
    private void submitFrame(byte[] commands) {
        new SubmissionPipeline(
                        codec,
                        "reader",
                        new CommandPermissions(category -> true, source -> true),
                        2,
                        (response, cost) -> {})
                .addSubmission(1, new SubmitHeader(), new ByteReader(commands), 0);
        while (!loopTasks.isEmpty()) {
            loopTasks.remove().run();
        }
    }
}
