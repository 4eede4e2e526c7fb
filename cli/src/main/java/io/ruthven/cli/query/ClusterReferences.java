package io.ruthven.cli.query;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.booking.ReferenceIndex;
import java.math.BigInteger;

/** Resolves names against the cluster's reference data, which is fetched only if a name occurs. */
public final class ClusterReferences {
    private ClusterReferences() {}

    public static ReferenceIndex indexAccounts(RuthvenClient client) {
        return ReferenceIndex.ofAccounts(() -> client.listAccounts().join().value());
    }

    public static ReferenceIndex indexInstruments(RuthvenClient client) {
        return ReferenceIndex.ofInstruments(
                () -> client.listInstruments().join().value());
    }

    /** Returns the ID that an option's {@code value} stands for. An integer is always an ID; other text is a name. */
    public static int resolveOption(String optionName, String value, ReferenceIndex index) {
        if (value.matches("-?\\d+")) {
            BigInteger id = new BigInteger(value);
            if (id.signum() <= 0 || id.bitLength() >= Integer.SIZE) {
                throw new UsageException(optionName + " must be from 1 to " + Integer.MAX_VALUE + ", not " + value);
            }
            return id.intValue();
        }
        int id = index.findId(value);
        if (id == ReferenceIndex.UNKNOWN) {
            throw new UsageException(optionName + " '" + value + "' is not defined in the cluster");
        }
        return id;
    }
}
