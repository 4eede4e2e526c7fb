package io.ruthven.client.load;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.SetAttributes;
import java.util.List;
import java.util.Map;

/**
 * Sets attributes of any number of existing accounts or instruments, fastest in ascending order of ID. An undefined ID
 * fails its whole batch. Safe to repeat. Needs state machine version 4.
 */
public final class AttributeLoader {
    private final BatchWindow window;
    private final SetAttributes.Builder builder;

    public AttributeLoader(RuthvenClient client, AttributeOwner owner, List<String> names) {
        window = new BatchWindow(client);
        builder = new SetAttributes.Builder(owner, names);
    }

    /** An empty value removes its attribute, and one that {@code valuesByName} omits stays unchanged. */
    public void setAttributes(int id, Map<String, String> valuesByName) {
        while (!builder.tryAddTarget(id, valuesByName)) {
            submitBatch();
        }
    }

    /** Sends the remaining values, and waits for all results. */
    public LoadTotals finish() {
        if (builder.getTargetCount() > 0) {
            submitBatch();
        }
        return window.awaitTotals();
    }

    private void submitBatch() {
        SetAttributes batch = builder.takeCommand();
        window.submitBatch(
                batch,
                batch.getTargetCount(),
                () -> "the attributes from ID " + batch.streamIds().findFirst().orElseThrow());
    }
}
