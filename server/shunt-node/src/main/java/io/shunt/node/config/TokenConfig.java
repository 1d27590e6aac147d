package io.shunt.node.config;

import com.google.protobuf.ByteString;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.util.HexFormat;
import java.util.List;

/**
 * A token that a local cluster accepts from its first start. Later tokens are created in the catalog.
 *
 * @param sha256 the hash of the token in hexadecimal
 */
public record TokenConfig(String name, String sha256, List<TokenRole> roles) {
    /** An operator has every permission of a monitor. */
    public static final List<TokenRole> ADMIN_ROLES =
            List.of(TokenRole.CONTROLLER, TokenRole.ANALYST, TokenRole.OPERATOR);

    public TokenConfig {
        Validation.checkName("name", name);
        Validation.check(
                sha256 != null && sha256.matches("[0-9a-fA-F]{64}"),
                () -> "sha256 of token " + name + " must be 64 hexadecimal digits");
        Validation.check(
                !roles.isEmpty() && Tokens.ROLES.containsAll(roles),
                () -> "roles of token " + name + " must list one or more of controller, analyst, operator and monitor");
    }

    public static TokenConfig fromToken(String name, String token, List<TokenRole> roles) {
        return new TokenConfig(
                name, HexFormat.of().formatHex(Tokens.hashToken(token).toByteArray()), roles);
    }

    public static TokenConfig createAdmin(String token) {
        return fromToken("admin", token, ADMIN_ROLES);
    }

    public TokenGrant toGrant() {
        return TokenGrant.newBuilder()
                .setName(name)
                .setTokenHash(ByteString.fromHex(sha256))
                .addAllRoles(roles)
                .build();
    }
}
