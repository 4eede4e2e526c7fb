package io.ruthven.server.security;

import java.util.Locale;

/** What a principal may do. */
public enum Role {
    REPLICA,
    LEARNER,
    GATEWAY,
    READER,
    ADMINISTRATOR;

    public static Role parseName(String name) {
        for (Role role : values()) {
            if (role.name().equalsIgnoreCase(name)) {
                return role;
            }
        }
        throw new IllegalArgumentException(
                "role '" + name + "' is not one of replica, learner, gateway, reader, administrator");
    }

    /** Returns whether this is the role of a server, whose principal is named {@code replica-K}. */
    public boolean isServer() {
        return this == REPLICA || this == LEARNER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
