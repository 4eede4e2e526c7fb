package io.ruthven.client.changes;

import io.ruthven.protocol.EpochMicros;
import java.util.List;

/**
 * The next events of a stream, in log order. A batch without events still reports progress.
 *
 * @param position every selected change at or below it has now been delivered; resume after it
 */
public record ChangeBatch(List<ChangeEvent> events, long position) {
    private static final int TYPICAL_LINE_LENGTH = 176;

    /** Returns the lines that {@code ruthven changes} and the HTTP API print, one per event. */
    public String formatJsonLines() {
        StringBuilder lines = new StringBuilder(events.size() * TYPICAL_LINE_LENGTH);
        long timestampMicros = Long.MIN_VALUE;
        String formattedTime = "";
        for (ChangeEvent event : events) {
            if (event.timestampMicros() != timestampMicros) {
                timestampMicros = event.timestampMicros();
                formattedTime = EpochMicros.toInstant(timestampMicros).toString();
            }
            event.appendJsonLine(lines, formattedTime);
        }
        return lines.toString();
    }
}
