package io.ruthven.simulator.workload;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.simulator.platform.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Draws changes of attributes. Some have an unknown target, and some remove a value. */
final class AttributeGenerator {
    private static final int UNKNOWN_ID = 999;

    private AttributeGenerator() {}

    static SetAttributes createCommand(Scheduler scheduler) {
        SplittableRandom random = scheduler.getRandom();
        boolean isAccount = random.nextInt(3) > 0;
        List<String> names =
                List.of((isAccount ? "entity" : "sector") + random.nextInt(3), isAccount ? "region" : "rating");
        SetAttributes.Builder builder =
                new SetAttributes.Builder(isAccount ? AttributeOwner.ACCOUNT : AttributeOwner.INSTRUMENT, names);
        for (int count = random.nextInt(1, 8); count > 0; count--) {
            int id = isAccount
                    ? 1 + random.nextInt(CommandGenerator.ACCOUNT_COUNT)
                    : scheduler.drawElement(CommandGenerator.INSTRUMENTS).id();
            String value = random.nextInt(4) == 0 ? "" : "value-" + random.nextInt(100);
            builder.tryAddTarget(
                    random.nextInt(40) == 0 ? UNKNOWN_ID : id, Map.of(scheduler.drawElement(names), value));
        }
        return builder.takeCommand();
    }
}
