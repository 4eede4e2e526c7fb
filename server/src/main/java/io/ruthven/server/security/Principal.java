package io.ruthven.server.security;

import io.ruthven.client.config.CredentialsDirectory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An authenticated identity. Only a gateway has {@code sources}, and only an account reader {@code accounts}; only a server is named {@code replica-K}. */
public record Principal(String name, Role role, SourceSet sources, AccountCondition accounts) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.@-]{0,63}");
    private static final Pattern REPLICA_NAME = Pattern.compile("replica-([1-9]\\d{0,2})");

    public Principal {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("principal name '" + name
                    + "' must have 1 to 64 letters, digits or characters of _.@- and start with a letter or digit");
        }
        if (REPLICA_NAME.matcher(name).matches() != role.isServer()) {
            throw new IllegalArgumentException("principal " + name
                    + ": role replica, learner or shard requires, and is required by, a name replica-K");
        }
        if (sources.isEmpty() == (role == Role.GATEWAY)) {
            throw new IllegalArgumentException(
                    "principal " + name + ": role gateway requires sources, and no other role has any");
        }
        if (role != Role.ACCOUNT_READER && !accounts.equals(AccountCondition.NONE)) {
            throw new IllegalArgumentException(
                    "principal " + name + ": only role account_reader has a condition on accounts");
        }
    }

    public Principal(String name, Role role, SourceSet sources) {
        this(name, role, sources, AccountCondition.NONE);
    }

    public Principal(String name, Role role) {
        this(name, role, SourceSet.EMPTY);
    }

    public static Principal ofReplica(int replicaId) {
        return new Principal(CredentialsDirectory.formatReplicaName(replicaId), Role.REPLICA);
    }

    public static Principal ofLearner(int replicaId) {
        return new Principal(CredentialsDirectory.formatReplicaName(replicaId), Role.LEARNER);
    }

    public static Principal ofShard(int shardId) {
        return new Principal(CredentialsDirectory.formatReplicaName(shardId), Role.SHARD);
    }

    /** Returns the ID of a voter, learner or shard server, and 0 for any other role. */
    public int getReplicaId() {
        Matcher matcher = REPLICA_NAME.matcher(name);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
    }

    public boolean maySubmitFor(int source) {
        return role == Role.ADMINISTRATOR || sources.contains(source);
    }
}
