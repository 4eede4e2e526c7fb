package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebookingCheckTest {
    /** A failover turns the fill's own result into a duplicate. */
    @Test
    void retriedFillAfterItsPendingCancelIsNoRebooking() throws IOException {
        LocalDate tradeDate = LocalDate.of(2026, 3, 3);
        Fill fill = Fill.of(new FillId(tradeDate, 1, "a"), 1, 1, BigDecimal.ONE, BigDecimal.ONE);
        RebookingCheck check = new RebookingCheck();
        check.recordResult(1, new Result(Status.APPLIED, 10, Reason.PENDING));
        check.recordResult(2, new Result(Status.DUPLICATE, 11, Reason.CANCELLED));

        int lineNumber = 1;
        for (Command command : List.of(new Cancel(new FillId(tradeDate, 1, "x"), fill.id()), fill)) {
            byte[] bytes = command.toBytes();
            check.onCommand(lineNumber++, 1, bytes, 0, bytes.length);
        }

        assertThat(check.findErrors(new CheckedInput())).isEmpty();
    }
}
