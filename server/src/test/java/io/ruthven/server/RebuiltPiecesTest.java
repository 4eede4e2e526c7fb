package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.sequencer.context.ReplicaListener;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RebuiltPiecesTest {
    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE);

    @Test
    void evictedCutOfFormat2IsRebuiltAndServedOnlyForItsTerm() {
        cluster.applyCommand(cluster.createFill(1));
        long position;
        String checksum;
        try (Cut first = createCut("first")) {
            position = first.getPosition();
            checksum = first.getChecksum();
        }
        for (int id = 2; id < 8; id++) {
            cluster.applyCommand(new PutAccount(new Account(id, "account" + id, "")));
            createCut("later" + id).close();
        }

        try (Cut rebuilt = cluster.openClient(InProcessCluster.READER)
                .getCutClient()
                .getCut(position)
                .join()) {
            assertThat(rebuilt.getChecksum()).isEqualTo(checksum);
            assertThat(rebuilt.decodeAccounts()).hasSize(1);
            assertThat(rebuilt.getRowCount()).isEqualTo(1);
        }
        assertThat(cluster.openLeaderSession(InProcessCluster.READER)
                        .findError(new Request.GetPiecePart(new Watermark(position, Long.MAX_VALUE), 0, 0)))
                .isEqualTo(ErrorCode.HISTORY_CONFLICT);
    }

    private Cut createCut(String requestId) {
        return cluster.getClient()
                .getCutClient()
                .createCut(requestId, "", CutRoot.FORMAT_VERSION)
                .join();
    }
}
