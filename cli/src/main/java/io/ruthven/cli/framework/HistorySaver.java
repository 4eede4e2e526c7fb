package io.ruthven.cli.framework;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Timer;
import java.util.TimerTask;

/** Advances a history file to what the clients of one command have seen: on request, periodically and at a signal. */
final class HistorySaver implements AutoCloseable {
    /** Bounds how far the file trails a command that prints nothing and is killed. */
    private static final long SAVE_INTERVAL_MS = 200;

    private final HistoryFile file;
    private final List<RuthvenClient> clients = new ArrayList<>();
    private final Timer timer = new Timer("history-saver", true);
    private long savedPosition = -1;

    HistorySaver(HistoryFile file) {
        this.file = file;
        Runtime.getRuntime().addShutdownHook(new Thread(this::saveToken, "history-saver"));
        timer.schedule(
                new TimerTask() {
                    @Override
                    public void run() {
                        try {
                            saveToken();
                        } catch (UncheckedIOException | UsageException e) {
                            // The next call retries, and the command's next output or its end reports the error.
                        }
                    }
                },
                SAVE_INTERVAL_MS,
                SAVE_INTERVAL_MS);
    }

    synchronized void addClient(RuthvenClient client) {
        clients.add(client);
    }

    synchronized void saveToken() {
        HistoryToken latest = clients.stream()
                .map(RuthvenClient::getHistoryToken)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(HistoryToken::position))
                .orElse(null);
        if (latest != null && latest.position() > savedPosition) {
            try {
                file.writeToken(latest);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            savedPosition = latest.position();
        }
    }

    @Override
    public synchronized void close() {
        timer.cancel();
        try {
            saveToken();
        } finally {
            clients.clear();
        }
    }
}
