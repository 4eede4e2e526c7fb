package io.ruthven.runtime.nio;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
    private static final int TASK_COUNT = 100_000;
    private final TaskQueue queue = new TaskQueue();

    @Test
    void tasksOfEachProducerRunOnceAndInOrder() {
        int[] runCounts = new int[4];
        IntStream.range(0, runCounts.length)
                .forEach(producer -> new Thread(() -> IntStream.range(0, TASK_COUNT)
                                .forEach(index -> queue.addTask(
                                        () -> assertThat(runCounts[producer]++).isEqualTo(index))))
                        .start());
        while (Arrays.stream(runCounts).sum() < runCounts.length * TASK_COUNT) {
            queue.runTasks();
        }
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void taskAddedByATaskWaitsForTheNextCall() {
        queue.addTask(() -> queue.addTask(() -> {}));

        assertThat(new boolean[] {queue.runTasks(), queue.runTasks(), queue.runTasks()})
                .containsExactly(true, true, false);
    }
}
