package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.history.FillStamp;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.HashMap;
import java.util.Map;

/** Names the principal of the current batch in its fill records, from state machine version 2 on. */
public final class FillAttribution {
    private final LogState log;
    private final ReferenceCatalog reference;
    private final Map<String, Integer> indexes = new HashMap<>();
    private String principal = "";

    public FillAttribution(Catalogs catalogs) {
        log = catalogs.getLog();
        reference = catalogs.getReference();
        reference.getPrincipals().forEach(name -> indexes.put(name, indexes.size()));
    }

    public void setPrincipal(String principal) {
        this.principal = principal;
    }

    /** Returns true if a {@link FillStamp} cannot name the principal, so that a fill needs a continuation entry. */
    public boolean needsEntry() {
        return hasPrincipal()
                && !FillStamp.canPack(log.getTimestampMicros(), indexes.getOrDefault(principal, indexes.size()));
    }

    /** Returns the stamp for fills that are being recorded. The first fill of a principal assigns its index. */
    public long createStamp() {
        if (!hasPrincipal() || needsEntry()) {
            return log.getTimestampMicros();
        }
        if (!indexes.containsKey(principal)) {
            indexes.put(principal, indexes.size());
            reference.addPrincipal(principal);
        }
        return FillStamp.pack(log.getTimestampMicros(), indexes.get(principal));
    }

    private boolean hasPrincipal() {
        return !principal.isEmpty() && log.hasFeature(Feature.FILL_ATTRIBUTION);
    }
}
