package io.ruthven.server.security;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AccountMatcher;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.rows.cut.AttributeTables;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The accounts that a principal may see: those that have, for each name, one of its values in any letter case. Without a
 * term it matches none.
 *
 * @param terms each is {@code NAME=VALUE}, where the name is {@code desk} or that of an attribute of accounts
 */
public record AccountCondition(List<String> terms) {
    public static final AccountCondition NONE = new AccountCondition(List.of());

    public AccountCondition {
        terms = terms.stream().map(AccountCondition::normalizeTerm).toList();
    }

    /** Reads the form of {@link #formatText}. */
    static AccountCondition parseText(String text) {
        return new AccountCondition(Stream.of(text.split("\\s+"))
                .map(term -> URLDecoder.decode(term, StandardCharsets.UTF_8))
                .toList());
    }

    String formatText() {
        return terms.stream()
                .map(term -> URLEncoder.encode(term, StandardCharsets.UTF_8).replace("%3D", "="))
                .collect(Collectors.joining(" "));
    }

    /** Returns a thread-safe test of account IDs against {@code reference}, which must hold the accounts and not change. */
    public IntPredicate createMatcher(ReferenceCatalog reference) {
        AccountMatcher matcher = new AccountMatcher(resolveTerms(reference.getAttributes()));
        return accountId -> {
            Account account = reference.findAccount(accountId);
            return account != null
                    && matcher.matchesAccount(
                            account, reference.getAttributes().getAttributes(AttributeOwner.ACCOUNT, accountId));
        };
    }

    /** Returns the terms of an {@link AccountMatcher}: none, if one names no attribute of accounts. */
    public List<String> resolveTerms(AttributeTables attributes) {
        List<String> resolved = new ArrayList<>();
        for (String term : terms) {
            String[] parts = term.split("=", 2);
            AttributeName attribute = attributes.findName(parts[0]);
            if (parts[0].equals(AccountMatcher.DESK_FIELD)) {
                resolved.add(term);
            } else if (attribute != null && attribute.kind() == AttributeOwner.ACCOUNT) {
                resolved.add(attribute.index() + "=" + parts[1]);
            } else {
                return List.of();
            }
        }
        return resolved;
    }

    /** An empty value is refused, because it would match every new account until its attributes are loaded. */
    private static String normalizeTerm(String term) {
        String[] parts = term.split("=", 2);
        if (parts.length < 2 || parts[1].isBlank()) {
            throw new IllegalArgumentException("the condition '" + term + "' must be NAME=VALUE, with a value");
        }
        String name = Attributes.normalizeName(parts[0]);
        try {
            if (!name.equals("desk")) {
                Attributes.checkName(name);
            }
        } catch (InvalidCommandException e) {
            throw new IllegalArgumentException(
                    "the condition '" + term + "' must name desk or an attribute of accounts", e);
        }
        return name + "=" + Normalizer.normalize(parts[1].strip(), Normalizer.Form.NFC);
    }
}
