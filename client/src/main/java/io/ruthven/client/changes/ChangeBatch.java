package io.ruthven.client.changes;

import java.util.List;

/**
 * The next events of a stream, in log order. A batch without events still reports progress.
 *
 * @param position every selected change at or below it has now been delivered; resume after it
 */
public record ChangeBatch(List<ChangeEvent> events, long position) {}
