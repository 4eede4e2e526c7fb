package io.ruthven.protocol.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * What a copy knows of its slice at one log position without rendering it.
 *
 * @param rowDigest the sum of {@link RowDigest#computeRowTerm}, which the voters compute too
 * @param membershipDigest the sum of the membership terms of the rows and the terms of the accounts
 */
public record SliceSummary(long rowCount, long rowDigest, long membershipDigest) {
    public void encode(ByteWriter writer) {
        writer.writeLong(rowCount).writeLong(rowDigest).writeLong(membershipDigest);
    }

    public static SliceSummary decode(ByteReader reader) {
        return new SliceSummary(reader.readLong(), reader.readLong(), reader.readLong());
    }
}
