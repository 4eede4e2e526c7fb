package io.ruthven.server.security;

import java.util.Locale;

/** What a principal may do. */
public enum Role {
    REPLICA,
    GATEWAY,
    READER,
    ADMINISTRATOR;

    public static Role parseName(String name) {
        for (Role role : values()) {
            if (role.name().equalsIgnoreCase(name)) {
                return role;
            }
        }
        throw new IllegalArgumentException("role '" + name + "' is not one of replica, gateway, reader, administrator");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
