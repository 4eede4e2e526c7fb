package io.ruthven.cli.security;

import io.ruthven.cli.framework.ConfigFileCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.server.security.AccountCondition;
import io.ruthven.server.security.Credential;
import io.ruthven.server.security.CredentialStore;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.server.security.SourceSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven credential}. No subcommand prints a secret. */
@Command(
        name = "credential",
        description = "Issue, rotate, revoke and list credentials.",
        subcommands = {
            CredentialCommand.Issue.class,
            CredentialCommand.Rotate.class,
            CredentialCommand.Revoke.class,
            CredentialCommand.ListAll.class
        })
public final class CredentialCommand {
    private static JsonObject describeCredential(Credential credential) {
        return new JsonObject()
                .put("principal", credential.principal().name())
                .put("role", credential.principal().role())
                .put("sources", credential.principal().sources())
                .put(
                        "where",
                        String.join(", ", credential.principal().accounts().terms()))
                .put("fingerprint", credential.fingerprint());
    }

    private static List<JsonObject> describeCredentials(List<Credential> credentials) {
        return credentials.stream().map(CredentialCommand::describeCredential).toList();
    }

    abstract static class StoreCommand extends ConfigFileCommand {

        abstract JsonObject runWithStore(CredentialStore store) throws IOException;

        @Override
        protected final ExitStatus runCommand() throws IOException {
            try (CredentialStore store = new CredentialStore(configFile)) {
                printResult(
                        runWithStore(store).put("registry", store.getDirectory().getRegistryFile()));
            }
            return ExitStatus.SUCCESS;
        }
    }

    abstract static class AddCommand extends StoreCommand {
        @Parameters(paramLabel = "NAME", description = "The principal's name, which the log records.")
        String name;

        @Option(
                names = "--certificate",
                paramLabel = "FILE",
                description =
                        "Register this certificate (PEM) from your own authority instead of generating a credential.")
        @Nullable
        Path certificateFile;

        final JsonObject describeAddition(CredentialStore store, Credential credential) {
            boolean isClient = !credential.principal().role().isServer();
            return describeCredential(credential)
                    .put("secret_file", store.getSecretFile(name))
                    .put("config", isClient ? store.getDirectory().getClientConfigFile(name) : null);
        }
    }

    @Command(name = "issue", description = "Create a principal with its credential and client configuration.")
    static final class Issue extends AddCommand {
        @Option(
                names = "--role",
                paramLabel = "ROLE",
                required = true,
                description = "gateway, reader, account_reader, market_data, administrator, replica, shard or learner.")
        private String role;

        @Option(names = "--sources", paramLabel = "LIST", description = "A gateway's sources, such as 1-30,42.")
        private @Nullable String sources;

        @Option(
                names = "--where",
                paramLabel = "NAME=VALUE",
                description = "The accounts that an account_reader may see, by desk or attribute. May be repeated.")
        private List<String> conditions = new ArrayList<>();

        @Override
        JsonObject runWithStore(CredentialStore store) throws IOException {
            return describeAddition(store, store.issueCredential(parsePrincipal(), certificateFile));
        }

        private Principal parsePrincipal() {
            try {
                if (Role.parseName(role) == Role.ACCOUNT_READER && conditions.isEmpty()) {
                    throw new UsageException("--role account_reader requires --where");
                }
                return new Principal(
                        name,
                        Role.parseName(role),
                        sources == null ? SourceSet.EMPTY : SourceSet.parse(sources),
                        new AccountCondition(conditions));
            } catch (IllegalArgumentException e) {
                throw new UsageException(String.valueOf(e.getMessage()));
            }
        }
    }

    @Command(name = "rotate", description = "Add a credential. The old one stays valid until 'revoke --keep-newest'.")
    static final class Rotate extends AddCommand {
        @Override
        JsonObject runWithStore(CredentialStore store) throws IOException {
            return describeAddition(store, store.rotateCredential(name, certificateFile));
        }
    }

    @Command(name = "revoke", description = "Revoke a principal's credentials, which closes their connections.")
    static final class Revoke extends StoreCommand {
        @Parameters(paramLabel = "NAME", description = "The principal's name.")
        private String name;

        @Option(names = "--keep-newest", description = "Keep the credential of the last rotation.")
        private boolean keepNewest;

        @Override
        JsonObject runWithStore(CredentialStore store) throws IOException {
            return new JsonObject().put("revoked", describeCredentials(store.revokeCredentials(name, keepNewest)));
        }
    }

    @Command(name = "list", description = "List the valid credentials.")
    static final class ListAll extends StoreCommand {
        @Override
        JsonObject runWithStore(CredentialStore store) {
            return new JsonObject()
                    .put("credentials", describeCredentials(store.readRegistry().getCredentials()));
        }
    }
}
