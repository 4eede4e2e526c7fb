package io.ruthven.server.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import java.math.BigDecimal;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;

class RecentAmendmentsTest {
    private final RecentAmendments amendments = new RecentAmendments();

    @Test
    void missesNoAmendmentAfterALookupHoweverManyFollow() {
        Fill amended = createFill("amended");
        amendments.addCommand(Group.of(new Cancel(createId("first"), amended.id())), 1);
        assertThat(amendments.mayBeAmendedAfter(createFill("other"), 0)).isFalse();

        for (int number = 2; number < 100_000; number++) {
            amendments.addCommand(new Cancel(createId("cancel"), createId("later")), number);
            if (number > 50_000) {
                amendments.recordDecision(number, number);
            }
            assertThat(amendments.mayBeAmendedAfter(amended, 0)).isTrue();
        }

        assertThat(amendments.mayBeAmendedAfter(amended, 100_000)).isFalse();
    }

    private static Fill createFill(String text) {
        return Fill.of(createId(text), 1, 1, BigDecimal.ONE, BigDecimal.TEN);
    }

    private static FillId createId(String text) {
        return new FillId(LocalDate.of(2027, 1, 8), 1, text);
    }
}
