package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.file.OutputFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quickfix.FileStore;
import quickfix.FileStoreFactory;

/**
 * The durable {@link SessionState}, locked against a second process. The file has two slots that are written in turn,
 * each a padded line of checksum, generation and state, so a torn write or a damaged slot leaves the other. Thread-safe.
 */
final class SessionStateFile implements Closeable {
    static final int SLOT_BYTES = 4096;

    /** QuickFIX/J's file store, which release 0.1.0 used. */
    private static final List<String> FILE_STORE_SUFFIXES =
            List.of("targetseqnums", "senderseqnums", "session", "header", "body");

    private final FileChannel channel;
    private long generation = -1;
    private volatile SessionState state;

    private SessionStateFile(Path path, FileChannel channel) throws IOException {
        this.channel = channel;
        SessionState newest = null;
        for (int slot = 0; slot < 2; slot++) {
            byte[] bytes = new byte[SLOT_BYTES];
            channel.read(ByteBuffer.wrap(bytes), (long) slot * SLOT_BYTES);
            ChecksummedLine line = ChecksummedLine.parse(new String(bytes, StandardCharsets.ISO_8859_1).strip());
            if (line != null && Long.parseLong(line.key()) > generation) {
                generation = Long.parseLong(line.key());
                newest = SessionState.parse(line.value());
            }
        }
        if (newest == null) {
            throw new IOException(
                    path + " is damaged: neither slot matches its checksum; delete it and set --next-outbound"
                            + " to the number that the venue expects, and the gateway requests every report again");
        }
        state = newest;
    }

    /** Returns whether the session has run with this store, in any release. */
    static boolean exists(GatewaySettings settings) {
        return Files.exists(settings.getSessionPath("state")) || Files.exists(settings.getSessionPath("targetseqnums"));
    }

    /** Reads the history without the lock. The caller's process must not hold it, because closing the file releases it. */
    static @Nullable HistoryToken readHistory(GatewaySettings settings) throws IOException {
        Path path = settings.getSessionPath("state");
        if (!Files.exists(path)) {
            return null;
        }
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            return new SessionStateFile(path, channel).state.history();
        }
    }

    static SessionStateFile open(GatewaySettings settings) throws IOException {
        SessionStateFile file = tryOpen(settings);
        if (file == null) {
            throw new IOException(settings.getSessionPath("state") + " is locked by another gateway process");
        }
        return file;
    }

    /** Returns null if the file is locked. A missing one is created, from QuickFIX/J's file store if that exists. */
    static @Nullable SessionStateFile tryOpen(GatewaySettings settings) throws IOException {
        Path path = settings.getSessionPath("state");
        if (!Files.exists(path)) {
            SessionState initial = Files.exists(settings.getSessionPath("targetseqnums"))
                    ? readFileStore(settings)
                    : SessionState.createInitial(null);
            OutputFile.writeFile(path, output -> {
                output.write(encodeSlot(0, initial));
                output.write(encodeSlot(1, initial));
            });
            for (String suffix : FILE_STORE_SUFFIXES) {
                Files.deleteIfExists(settings.getSessionPath(suffix));
            }
        }
        FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                channel.close();
                return null;
            }
            return new SessionStateFile(path, channel);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    SessionState getState() {
        return state;
    }

    /** Writes one slot, for a change whose loss only causes a longer resend. */
    synchronized void advanceState(UnaryOperator<SessionState> change) {
        SessionState next = change.apply(state);
        if (!next.equals(state)) {
            writeSlot(next);
        }
    }

    /** Writes both slots, so that damage to one cannot bring the previous state back. */
    synchronized void replaceState(UnaryOperator<SessionState> change) {
        writeSlot(change.apply(state));
        writeSlot(state);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void writeSlot(SessionState next) {
        ByteBuffer buffer = ByteBuffer.wrap(encodeSlot(generation + 1, next));
        try {
            while (buffer.hasRemaining()) {
                channel.write(buffer, (generation + 1) % 2 * SLOT_BYTES + buffer.position());
            }
            channel.force(false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        generation++;
        state = next;
    }

    private static byte[] encodeSlot(long generation, SessionState state) {
        String line = new ChecksummedLine(Long.toString(generation), state.toText()).toText();
        return (line + " ".repeat(SLOT_BYTES - 1 - line.length()) + "\n").getBytes(StandardCharsets.ISO_8859_1);
    }

    private static SessionState readFileStore(GatewaySettings settings) throws IOException {
        try (FileStore store = (FileStore) new FileStoreFactory(settings.sessionSettings).create(settings.sessionId)) {
            int nextInbound = store.getNextTargetMsgSeqNum();
            return new SessionState(
                    store.getCreationTimeCalendar().toInstant(),
                    nextInbound == 1 ? SessionState.Phase.UNUSED : SessionState.Phase.OPEN,
                    nextInbound,
                    store.getNextSenderMsgSeqNum(),
                    null);
        }
    }
}
