package io.ruthven.server.security;

import java.util.Locale;

/** What a principal may do. */
public enum Role {
    REPLICA,
    LEARNER,
    SHARD,
    GATEWAY,
    READER,
    ADMINISTRATOR,
    MARKET_DATA,
    ACCOUNT_READER;

    public static Role parseName(String name) {
        for (Role role : values()) {
            if (role.name().equalsIgnoreCase(name)) {
                return role;
            }
        }
        throw new IllegalArgumentException(
                "role '" + name
                        + "' is not one of replica, learner, shard, gateway, reader, administrator, market_data, account_reader");
    }

    /** Returns whether this is the role of a server, whose principal is named {@code replica-K}. */
    public boolean isServer() {
        return isReplica() || this == SHARD;
    }

    /** Returns whether this is the role of a voter or learner, which hold the log and the sealed files. */
    public boolean isReplica() {
        return this == REPLICA || this == LEARNER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
