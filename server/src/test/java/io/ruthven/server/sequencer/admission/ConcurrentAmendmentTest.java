package io.ruthven.server.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.PreparedBatch;
import java.math.BigDecimal;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;

/** One connection resends the booking at position 1, while another connection's amendment of it is unapplied. */
class ConcurrentAmendmentTest {
    private static final LocalDate DATE = LocalDate.of(2027, 1, 8);
    private static final Fill FILL = Fill.of(new FillId(DATE, 1, "fill"), 1, 1, BigDecimal.ONE, BigDecimal.ONE);

    private final RecentAmendments amendments = new RecentAmendments();
    private final EarlyResultGuard sender = new EarlyResultGuard();

    @Test
    void resendBehindANewFillIsLoggedAfterAReversal() {
        Adjustment adjustment =
                new Adjustment(FillId.ofBackOffice(DATE, "fee"), 1, 1, BigDecimal.ZERO, BigDecimal.ONE, "fee");
        admitBatch(
                new EarlyResultGuard(),
                parseCommand(new Reversal(FillId.ofBackOffice(DATE, "reversal"), adjustment.id(), "error")));
        admitBatch(sender, parseCommand(FILL));
        PreparedBatch resend = parseCommand(adjustment);
        resend.setEarlyResult(0, Result.ofDuplicate(1));

        admitBatch(sender, resend);

        assertThat(resend.getResult(0)).isNull();
    }

    /** A follower may already have applied the cancel, and shown it to a reader. */
    @Test
    void resendAloneIsLoggedAfterACancel() {
        admitBatch(new EarlyResultGuard(), parseCommand(new Cancel(new FillId(DATE, 1, "cancel"), FILL.id())));
        PreparedBatch resend = parseCommand(FILL);
        resend.setEarlyDuplicate(0, 1);

        admitBatch(sender, resend);

        assertThat(resend.getResult(0)).isNull();
    }

    @Test
    void resendIsNotLoggedAfterACancelThatItsLookupIncluded() {
        EarlyResultGuard other = new EarlyResultGuard();
        admitBatch(other, parseCommand(new Cancel(new FillId(DATE, 1, "rejected"), FILL.id())));
        amendments.recordDecision(1, 1);
        admitBatch(other, parseCommand(new Cancel(new FillId(DATE, 1, "cancel"), new FillId(DATE, 1, "other"))));
        PreparedBatch resend = parseCommand(FILL);
        resend.setEarlyDuplicate(0, 1);

        admitBatch(sender, resend);

        assertThat(resend.getResult(0)).isEqualTo(Result.ofDuplicate(1));
    }

    private void admitBatch(EarlyResultGuard connection, PreparedBatch batch) {
        connection.discardOutdatedResults(batch, 1, 1, amendments);
    }

    private static PreparedBatch parseCommand(Command command) {
        PreparedBatch batch = new PreparedBatch();
        new BatchParser().parseBatch(new ByteReader(command.toBytes()), batch);
        return batch;
    }
}
