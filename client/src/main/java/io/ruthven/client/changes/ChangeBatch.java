package io.ruthven.client.changes;

import io.ruthven.protocol.EpochMicros;
import java.util.List;
import java.util.function.Consumer;

/**
 * The next events of a stream, in log order. A batch without events still reports progress.
 *
 * @param position every selected change at or below it has now been delivered; resume after it
 */
public record ChangeBatch(List<ChangeEvent> events, long position) {
    private static final int TYPICAL_LINE_LENGTH = 176;
    private static final int MAX_PIECE_LENGTH = 1 << 20;

    /** Returns the lines that {@code ruthven changes} and the HTTP API print, one per event. */
    public String formatJsonLines() {
        StringBuilder lines = new StringBuilder();
        writeJsonLines(lines::append);
        return lines.toString();
    }

    /** Passes the same text to {@code output} in pieces, each valid during its call. Only a line of over a megabyte is divided. */
    public void writeJsonLines(Consumer<CharSequence> output) {
        StringBuilder lines = new StringBuilder(events.size() * TYPICAL_LINE_LENGTH);
        int[] lineStart = {0};
        Runnable flushLongLine = () -> {
            if (lines.length() - lineStart[0] >= MAX_PIECE_LENGTH) {
                output.accept(lines);
                lines.setLength(0);
                lineStart[0] = 0;
            }
        };
        long timestampMicros = Long.MIN_VALUE;
        String formattedTime = "";
        for (ChangeEvent event : events) {
            if (event.timestampMicros() != timestampMicros) {
                timestampMicros = event.timestampMicros();
                formattedTime = EpochMicros.toInstant(timestampMicros).toString();
            }
            lineStart[0] = lines.length();
            event.appendJsonLine(lines, formattedTime, flushLongLine);
        }
        output.accept(lines);
    }
}
