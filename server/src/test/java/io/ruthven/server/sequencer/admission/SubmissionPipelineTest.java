package io.ruthven.server.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.CommandType.Category;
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
import java.util.function.Predicate;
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
            submitFrame(openPipeline(category -> true), new byte[Request.Submit.MAX_COMMAND_COUNT]);
        }
        // A parsed frame takes about 3 MiB.
        assertThat(admissionTasks).hasSize(8);

        submitFrame(openPipeline(category -> true), new byte[1]);
        assertThat(admissionTasks).hasSize(9);
    }

    @Test
    void contendedLoopPreparesOneWindowAndResumesConnectionsInTurn() {
        codec.setContended(true);
        for (int connection = 0; connection < 16; connection++) {
            submitFrame(openPipeline(category -> true), new byte[8192]);
        }
        assertThat(admissionTasks).hasSize(4);

        submitFrame(openPipeline(category -> true), new byte[100]);
        assertThat(admissionTasks).as("with a frame of one batch").hasSize(5);

        codec.contentionWindow.releaseCommands(8192);
        runLoopTasks();
        assertThat(admissionTasks).hasSize(6);
    }

    @Test
    void reportsOfAShardServerDoNotWaitForTheContentionWindow() {
        codec.setContended(true);
        codec.contentionWindow.reserveCommands(Integer.MAX_VALUE);
        SubmissionPipeline gateway = openPipeline(Category.TRADE::equals);
        SubmissionPipeline shardServer = openPipeline(Category.SHARD::equals);

        for (int count = 0; count < 3; count++) {
            submitFrame(gateway, new byte[1]);
        }
        assertThat(admissionTasks).hasSize(1);
        for (int count = 0; count < 3; count++) {
            submitFrame(shardServer, new byte[1]);
        }
        assertThat(admissionTasks).hasSize(4);
    }

    @Test
    void cutRequestsOfReadersDelayNoAdministrator() {
        codec.boundaryBudget.reserveCommands(Integer.MAX_VALUE);

        submitCommands(openPipeline(category -> true), new Checkpoint(), 5);

        assertThat(admissionTasks).hasSize(1);
    }

    @Test
    void singleBatchWaitsOnlyForItsOwnConnection() {
        codec.boundaryBudget.reserveCommands(Integer.MAX_VALUE);
        SubmissionPipeline pipeline = openPipeline(Category.CUT::equals);
        // The codec reuses an answered submission for the next frame.
        Submission first = codec.decodeSubmission(
                new SubmitHeader(), new ByteReader(new AdvanceLogTime().toBytes()), pipeline.queue.permissions, false);
        codec.encodeResponse(first, 2);
        submitCommands(pipeline, new AdvanceLogTime(), 1);
        submitCommands(pipeline, new CreateCut("request", ""), 1);
        assertThat(admissionTasks).containsExactly(first.admissionTask);

        pipeline.sendResponse(first);

        assertThat(admissionTasks).hasSize(2);
    }

    /** Uses a new connection of a reader. */
    private void submitCommands(Command command, int commandCount) {
        submitCommands(openPipeline(Category.CUT::equals), command, commandCount);
    }

    private void submitCommands(SubmissionPipeline pipeline, Command command, int commandCount) {
        ByteWriter commands = new ByteWriter();
        for (int index = 0; index < commandCount; index++) {
            command.encode(commands);
        }
        submitFrame(pipeline, commands.toByteArray());
    }

    private void submitFrame(SubmissionPipeline pipeline, byte[] commands) {
        pipeline.addSubmission(1, new SubmitHeader(), new ByteReader(commands), 0);
        runLoopTasks();
    }

    private void runLoopTasks() {
        while (!loopTasks.isEmpty()) {
            loopTasks.remove().run();
        }
    }

    private SubmissionPipeline openPipeline(Predicate<Category> allowedCategories) {
        return new SubmissionPipeline(
                codec,
                "principal",
                new CommandPermissions(allowedCategories, source -> true),
                2,
                (response, cost) -> {});
    }
}
