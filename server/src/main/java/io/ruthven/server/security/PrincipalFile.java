package io.ruthven.server.security;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReloadingFile;
import io.ruthven.client.config.Settings;
import io.ruthven.protocol.handshake.Token;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The text form of a {@link PrincipalRegistry}. The version is its last line, so a partly copied file is invalid. */
public final class PrincipalFile {
    private static final int FORMAT_VERSION = 1;
    private static final String ROLE_SUFFIX = ".role";

    private PrincipalFile() {}

    /** Returns a thread-safe supplier that reads the registry file on every call. */
    public static Supplier<PrincipalRegistry> watch(ClusterConfig config) {
        return new ReloadingFile<>(config.getCredentialsDirectory().getRegistryFile(), PrincipalFile::parse)
                ::reloadValue;
    }

    static PrincipalRegistry parse(String text) throws IOException {
        Settings settings = new Settings(text);
        int version = settings.takeRequired("format_version", Integer::parseInt);
        if (version != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "format_version " + version + " is not supported; expected " + FORMAT_VERSION);
        }
        List<Credential> credentials = new ArrayList<>();
        for (String key : settings.getNames()) {
            if (!key.endsWith(ROLE_SUFFIX)) {
                continue;
            }
            String name = key.substring(0, key.length() - ROLE_SUFFIX.length());
            SourceSet sources =
                    settings.takeOptional(name + ".sources", SourceSet::parse).orElse(SourceSet.EMPTY);
            AccountCondition accounts = settings.takeOptional(name + ".where", AccountCondition::parseText)
                    .orElse(AccountCondition.NONE);
            Principal principal = new Principal(name, settings.takeRequired(key, Role::parseName), sources, accounts);
            for (String secret : takeList(settings, name + ".tokens")) {
                credentials.add(Credential.ofToken(principal, new Token(secret)));
            }
            for (String fingerprint : takeList(settings, name + ".certificates")) {
                credentials.add(new Credential(principal, fingerprint, null));
            }
        }
        settings.refuseRemaining();
        return new PrincipalRegistry(credentials);
    }

    static String formatText(PrincipalRegistry registry) {
        Map<String, String> entries = new LinkedHashMap<>();
        for (Credential credential : registry.getCredentials()) {
            Principal principal = credential.principal();
            entries.put(principal.name() + ROLE_SUFFIX, principal.role().toString());
            if (!principal.sources().isEmpty()) {
                entries.put(principal.name() + ".sources", principal.sources().toString());
            }
            if (!principal.accounts().equals(AccountCondition.NONE)) {
                entries.put(principal.name() + ".where", principal.accounts().formatText());
            }
            Token token = credential.token();
            entries.merge(
                    principal.name() + (token == null ? ".certificates" : ".tokens"),
                    token == null ? credential.fingerprint() : token.secret(),
                    (older, newer) -> older + " " + newer);
        }
        entries.put("format_version", Integer.toString(FORMAT_VERSION));
        StringBuilder text = new StringBuilder();
        entries.forEach(
                (key, value) -> text.append(key).append('=').append(value).append('\n'));
        return text.toString();
    }

    private static List<String> takeList(Settings settings, String name) {
        return settings.takeOptional(name, value -> List.of(value.split("\\s+")))
                .orElse(List.of());
    }
}
