package io.ruthven.csv;

/** What a number means in a field that refers to an account or an instrument. */
public enum KeyKind {
    ID,
    NAME,
    ID_OR_NAME;

    static KeyKind classifyHeader(String normalizedName) {
        if (normalizedName.endsWith("id")) {
            // A broker's ClientAccountID is its own number for the account.
            return normalizedName.startsWith("client") ? ID_OR_NAME : ID;
        }
        return normalizedName.endsWith("account") || normalizedName.endsWith("instrument") ? ID_OR_NAME : NAME;
    }
}
