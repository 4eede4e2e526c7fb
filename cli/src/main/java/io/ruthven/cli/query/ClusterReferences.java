package io.ruthven.cli.query;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.NameResolver;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.booking.ReferenceIndex;
import java.math.BigInteger;
import java.util.List;

/** Resolves names against the cluster's reference data, which is fetched only if a name occurs. */
public final class ClusterReferences {
    private static final String ID_PREFIX = "id:";
    private static final String NAME_PREFIX = "name:";

    private ClusterReferences() {}

    public static ReferenceIndex indexAccounts(RuthvenClient client) {
        return ReferenceIndex.ofAccounts(
                () -> client.listAccounts().join().value(),
                () -> new NameResolver(client).listNumericAccounts().join(),
                keys -> new NameResolver(client).selectAccounts(keys, false).join());
    }

    public static ReferenceIndex indexInstruments(RuthvenClient client) {
        return ReferenceIndex.ofInstruments(
                () -> client.listInstruments().join().value(),
                () -> new NameResolver(client).listNumericInstruments().join(),
                keys -> new NameResolver(client).selectInstruments(keys, false).join());
    }

    /** Resolves the value of {@code --account}, and fetches only the accounts that it may stand for. */
    public static int resolveAccount(RuthvenClient client, String value) {
        return resolveOption(
                "--account",
                value,
                ReferenceIndex.ofAccounts(() -> new NameResolver(client)
                        .selectAccounts(listKeys(value), false)
                        .join()));
    }

    /** Does the same for {@code --instrument}. */
    public static int resolveInstrument(RuthvenClient client, String value) {
        return resolveOption(
                "--instrument",
                value,
                ReferenceIndex.ofInstruments(() -> new NameResolver(client)
                        .selectInstruments(listKeys(value), false)
                        .join()));
    }

    private static List<String> listKeys(String value) {
        return List.of(value.matches(NAME_PREFIX + "\\d+") ? value.substring(NAME_PREFIX.length()) : value);
    }

    /** Returns the ID that an option's {@code value} stands for. The prefix "id:" or "name:" settles an ambiguous number. */
    private static int resolveOption(String optionName, String value, ReferenceIndex index) {
        try {
            if (value.matches(ID_PREFIX + "\\d+") || (value.matches("-?\\d+") && !index.isNumericName(value))) {
                return parseId(optionName, value.replace(ID_PREFIX, ""));
            }
            int id = value.matches(NAME_PREFIX + "\\d+")
                    ? index.findIdByName(value.substring(NAME_PREFIX.length()))
                    : index.findId(value);
            if (id == ReferenceIndex.UNKNOWN) {
                throw new UsageException(optionName + " '" + value + "' is not defined in the cluster");
            }
            return id;
        } catch (IllegalArgumentException e) {
            throw new UsageException(
                    optionName + " " + e.getMessage() + "; write an ID as id:NUMBER and a numeric name as name:NUMBER");
        }
    }

    private static int parseId(String optionName, String digits) {
        BigInteger id = new BigInteger(digits);
        if (id.signum() <= 0 || id.bitLength() >= Integer.SIZE) {
            throw new UsageException(optionName + " must be from 1 to " + Integer.MAX_VALUE + ", not " + digits);
        }
        return id.intValue();
    }
}
