package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replicas of release 0.1.0 compare their files with this release's until version 2 is active. */
class Version1BytesTest {
    /** Computed by release 0.1.0. */
    private static final String EXPECTED_DIGEST = "6ad7c3ff1611fcfc655c87dec1f9b3b97b7076e6c2ec69cc64fd410c5b3cb7da";

    @Test
    void bookingsGiveTheHistoryAndCheckpointsOfTheFirstRelease() {
        MessageDigest digest = Sha256.createDigest();
        for (int seed = 0; seed < 200; seed++) {
            CommandGenerator generator = new CommandGenerator(seed);
            StateFixture state = new StateFixture(1);
            state.machine.beginEntry(1, 2_000_000_000_000_000L);
            long firstPosition = state.requireApplied(new OpeningPosition(
                    FillId.ofBackOffice(Commands.DATE.plusDays(1), "opening"),
                    1,
                    Commands.STOCK,
                    BigDecimal.TEN,
                    BigDecimal.ONE,
                    "opening"));
            Stream.generate(generator::generateBooking).limit(150).forEach(state::applyCommand);
            long lastPosition = state.requireApplied(new Checkpoint());
            digest.update(state.checkpoints.get(lastPosition));
            HistoryCursor cursor = state.history.openCursor(firstPosition, lastPosition);
            for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                digest.update(record.copy().getBuffer());
            }
        }

        assertThat(HexFormat.of().formatHex(digest.digest())).isEqualTo(EXPECTED_DIGEST);
    }
}
