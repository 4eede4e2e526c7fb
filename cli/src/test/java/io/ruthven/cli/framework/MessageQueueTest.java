package io.ruthven.cli.framework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MessageQueueTest {
    @Test
    void blockedOutputDelaysNoCallerAndCountsWhatItDrops() throws Exception {
        CompletableFuture<Boolean> blocked = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        List<String> printed = new ArrayList<>();
        MessageQueue queue = new MessageQueue(message -> {
            blocked.complete(true);
            released.join();
            printed.add(message);
        });
        queue.addMessage("first");
        blocked.get();
        for (int index = 0; index < MessageQueue.CAPACITY + 2; index++) {
            queue.addMessage("message " + index);
        }
        assertThat(queue.flush()).isNotDone();

        released.complete(true);
        queue.flush().get();
        assertThat(printed)
                .hasSize(MessageQueue.CAPACITY + 2)
                .startsWith("first", "message 0")
                .endsWith("2 messages were dropped while standard error was blocked");
    }
}
