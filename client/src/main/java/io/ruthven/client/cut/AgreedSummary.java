package io.ruthven.client.cut;

import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.SnapshotReceipt;

/** Internal: what two voters and two copies of each slice have said of a cut, or what its confirmed root says. */
public record AgreedSummary(CutHeader header, SnapshotReceipt receipt) {}
