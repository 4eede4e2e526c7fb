package io.ruthven.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.Polling;
import io.ruthven.loadgen.scenario.Signal;
import io.ruthven.storage.file.DiskDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One replica process of a {@link LocalCluster}, identified by its PID file and the data directory in its arguments. */
public final class LocalReplica {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

    private final int id;
    private final int port;
    private final Path clusterConfigFile;
    private final List<String> serverCommand;

    LocalReplica(int id, int port, Path clusterConfigFile, List<String> serverCommand) {
        this.id = id;
        this.port = port;
        this.clusterConfigFile = clusterConfigFile;
        this.serverCommand = serverCommand;
    }

    public int getId() {
        return id;
    }

    public Path getDataDirectory() {
        return resolveFile("");
    }

    public Path getLogFile() {
        return resolveFile(".log");
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    public long getPid() {
        return findProcess()
                .orElseThrow(() -> new CommandFailedException(this + " is not running"))
                .pid();
    }

    /** Starts the process unless it is running, and returns when it listens. */
    public void start() {
        if (!isRunning()) {
            waitUntilListening(spawnProcess());
        }
    }

    /** Sends SIGTERM, on which a leader transfers leadership, and waits for the exit. */
    public void stop() {
        requestStop();
        waitUntilStopped();
    }

    /** Sends SIGKILL and waits for the exit. */
    public void kill() {
        requestKill();
        waitUntilStopped();
    }

    /** Sends SIGSTOP. */
    public void pause() {
        Signal.STOP.sendTo(getPid());
    }

    /** Sends SIGCONT. */
    public void resume() {
        Signal.CONT.sendTo(getPid());
    }

    @Override
    public String toString() {
        return "replica " + id;
    }

    /** The file that replaces the cluster's configuration for this replica, if it exists. */
    public Path getOwnConfigFile() {
        return resolveFile(".properties");
    }

    Process spawnProcess() {
        // A killed predecessor keeps its sockets until the kernel has freed its memory.
        if (!Polling.waitUntil(RELEASE_TIMEOUT, () -> LoopbackPorts.isFree(port))) {
            throw new CommandFailedException("cannot start " + this + ": port " + port + " is in use");
        }
        Path configFile = Files.exists(getOwnConfigFile()) ? getOwnConfigFile() : clusterConfigFile;
        List<String> command = new ArrayList<>(serverCommand);
        command.addAll(List.of("--data-directory", getDataDirectory().toString()));
        command.addAll(List.of("--id", Integer.toString(id), "--config", configFile.toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
        // ProcessHandle reads only the first page of a command line, which the class path could fill.
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        try {
            Process process = builder.start();
            process.getOutputStream().close();
            Files.writeString(resolveFile(".pid"), process.pid() + "\n");
            return process;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void waitUntilListening(Process process) {
        if (!Polling.waitUntil(START_TIMEOUT, () -> !process.isAlive() || LoopbackPorts.isListening(port))) {
            throw new CommandFailedException(this + " does not listen on port " + port + "; see " + getLogFile());
        }
        checkRunning();
    }

    /** Throws with the last line of the log, other than a stack frame, if the process has exited. */
    void checkRunning() {
        if (isRunning()) {
            return;
        }
        try (Stream<String> lines = Files.lines(getLogFile(), ISO_8859_1)) {
            throw new CommandFailedException(this + " has exited; " + getLogFile() + " ends with: "
                    + lines.filter(line -> !line.startsWith("\t")).reduce("", (previous, line) -> line));
        } catch (IOException e) {
            throw new CommandFailedException(this + " is not running", e);
        }
    }

    void requestStop() {
        findProcess().ifPresent(process -> {
            process.destroy();
            Signal.CONT.sendTo(process.pid());
        });
    }

    void requestKill() {
        findProcess().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Waits for the exit, and sends SIGKILL if the timeout expires first. */
    void waitUntilStopped() {
        if (!Polling.waitUntil(STOP_TIMEOUT, () -> !isRunning())) {
            requestKill();
            if (!Polling.waitUntil(STOP_TIMEOUT, () -> !isRunning())) {
                throw new CommandFailedException(this + " is still running after SIGKILL");
            }
        }
        // An exiting process loses its arguments before its files, and it may not have bound its port.
        Polling.waitUntil(
                RELEASE_TIMEOUT, () -> LoopbackPorts.isFree(port) && DiskDirectory.isUnlocked(getDataDirectory()));
    }

    /** The argument check excludes a zombie, which has no arguments, and another process that has reused the PID. */
    private Optional<ProcessHandle> findProcess() {
        try {
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(resolveFile(".pid")).strip()))
                    .filter(process -> process.info().arguments().stream()
                            .flatMap(Stream::of)
                            .anyMatch(getDataDirectory().toString()::equals));
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path resolveFile(String suffix) {
        return clusterConfigFile.resolveSibling("replica-" + id + suffix);
    }
}
