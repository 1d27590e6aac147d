package io.shunt.transport;

import io.netty.util.NetUtil;
import io.shunt.protocol.Topology;
import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's private certificate authority, in a directory of PEM files. Keys are ECDSA P-256. This class needs the
 * optional dependency {@code org.bouncycastle:bcpkix-jdk18on}.
 */
public final class CertificateAuthority {
    private static final X500Principal SUBJECT = new X500Principal("CN=Shunt cluster CA");
    private static final String KEY_NAME = "ca.key";
    private static final Duration CA_VALIDITY = Duration.ofDays(3_650);
    private static final Duration NODE_VALIDITY = Duration.ofDays(825);

    private static final Duration RENEWAL_WINDOW = Duration.ofDays(90);

    /** Certificates are backdated by this much, so that a host with a slow clock accepts them. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

    private final Path directory;
    private final KeyPair keys;

    private CertificateAuthority(Path directory, KeyPair keys) {
        this.directory = directory;
        this.keys = keys;
    }

    /** Reads {@code ca.pem} and {@code ca.key} in {@code directory}, or creates them if neither exists. */
    public static CertificateAuthority openOrCreate(Path directory) throws IOException {
        Path certificateFile = directory.resolve(TlsFiles.CA_CERTIFICATE_NAME);
        Path keyFile = directory.resolve(KEY_NAME);
        if (Files.exists(certificateFile) || Files.exists(keyFile)) {
            JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
            PublicKey publicKey = converter.getPublicKey(
                    readPem(certificateFile, X509CertificateHolder.class).getSubjectPublicKeyInfo());
            PrivateKey privateKey = converter.getPrivateKey(readPem(keyFile, PrivateKeyInfo.class));
            return new CertificateAuthority(directory, new KeyPair(publicKey, privateKey));
        }
        DurableFiles.createDirectories(directory);
        CertificateAuthority authority = new CertificateAuthority(directory, generateKeys());
        writeKey(keyFile, authority.keys.getPrivate());
        authority.writeOwnCertificate(CA_VALIDITY);
        return authority;
    }

    /**
     * Renews {@code ca.pem} if it expires before a certificate that is issued now. The key stays, so the previous and
     * the new {@code ca.pem} verify the same certificates, and machines can get the file in any order. Returns whether it was due.
     */
    public boolean renewOwnCertificateIfDue() throws IOException {
        if (!readPem(directory.resolve(TlsFiles.CA_CERTIFICATE_NAME), X509CertificateHolder.class)
                .isValidOn(Date.from(Instant.now().plus(NODE_VALIDITY)))) {
            writeOwnCertificate(CA_VALIDITY);
            return true;
        }
        return false;
    }

    void writeOwnCertificate(Duration validity) throws IOException {
        X509v3CertificateBuilder certificate = startCertificate(SUBJECT, keys.getPublic(), validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        writeSigned(directory.resolve(TlsFiles.CA_CERTIFICATE_NAME), certificate, keys.getPublic());
    }

    /** Returns whether {@code nodeId} has a certificate for exactly {@code hosts} that is not due for renewal. */
    public boolean hasCurrentCertificate(String nodeId, List<String> hosts) throws IOException {
        checkNodeId(nodeId);
        Path file = TlsFiles.locate(directory, nodeId).certificate();
        if (!Files.exists(file)) {
            return false;
        }
        X509CertificateHolder certificate = readPem(file, X509CertificateHolder.class);
        return certificate.isValidOn(Date.from(Instant.now().plus(RENEWAL_WINDOW)))
                && encodeHosts(hosts)
                        .equals(GeneralNames.fromExtensions(
                                certificate.getExtensions(), Extension.subjectAlternativeName));
    }

    /**
     * Writes a certificate for {@code nodeId}. It keeps an existing key, so that {@link #revoke} also revokes every
     * certificate that this one replaces.
     *
     * @param hosts the DNS names and IP addresses by which clients reach the node
     */
    public TlsFiles issue(String nodeId, List<String> hosts) throws IOException {
        checkNodeId(nodeId);
        TlsFiles files = TlsFiles.locate(directory, nodeId);
        if (!Files.exists(files.privateKey()) && !Files.exists(files.certificate())) {
            writeKey(files.privateKey(), generateKeys().getPrivate());
        }
        PublicKey publicKey = readPublicKey(files);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder certificate = startCertificate(
                        new X500Principal(TlsContexts.formatSubject(nodeId)), publicKey, NODE_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
        if (!hosts.isEmpty()) {
            certificate.addExtension(Extension.subjectAlternativeName, false, encodeHosts(hosts));
        }

        writeSigned(files.certificate(), certificate, publicKey);
        return files;
    }

    /** Moves the certificate of {@code nodeId} to {@link TlsFiles#getRevocationFile}, which it returns. */
    public Path revoke(String nodeId) throws IOException {
        checkNodeId(nodeId);
        TlsFiles files = TlsFiles.locate(directory, nodeId);
        if (!Files.exists(files.certificate())) {
            throw new IllegalArgumentException("nodeId=\"" + nodeId + "\" has no certificate in " + directory);
        }
        Path revocationFile = files.getRevocationFile();
        String revoked = Files.exists(revocationFile) ? Files.readString(revocationFile) : "";
        writePublicFile(revocationFile, revoked + Files.readString(files.certificate()));
        Files.deleteIfExists(files.privateKey());
        Files.delete(files.certificate());
        DurableFiles.sync(directory);
        return revocationFile;
    }

    private static void checkNodeId(String nodeId) {
        if (!Topology.NAME_PATTERN.matcher(nodeId).matches()) {
            throw new IllegalArgumentException(
                    "nodeId=\"" + nodeId + "\", expected a match of " + Topology.NAME_PATTERN);
        }
        if (nodeId.equalsIgnoreCase("ca")) {
            throw new IllegalArgumentException("nodeId=\"" + nodeId + "\" is reserved for the certificate authority");
        }
    }

    /** The operator may have deleted the certificate to renew it, or moved the private key to its node. */
    private static PublicKey readPublicKey(TlsFiles files) throws IOException {
        var converter = new JcaPEMKeyConverter();
        if (Files.exists(files.certificate())) {
            return converter.getPublicKey(
                    readPem(files.certificate(), X509CertificateHolder.class).getSubjectPublicKeyInfo());
        }
        var privateKey =
                (ECPrivateKeyParameters) PrivateKeyFactory.createKey(readPem(files.privateKey(), PrivateKeyInfo.class));
        ECDomainParameters curve = privateKey.getParameters();
        return converter.getPublicKey(SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(
                new ECPublicKeyParameters(curve.getG().multiply(privateKey.getD()), curve)));
    }

    private static GeneralNames encodeHosts(List<String> hosts) {
        return new GeneralNames(
                hosts.stream().map(CertificateAuthority::encodeHost).toArray(GeneralName[]::new));
    }

    private static GeneralName encodeHost(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return address == null
                ? new GeneralName(GeneralName.dNSName, host)
                : new GeneralName(GeneralName.iPAddress, new DEROctetString(address));
    }

    private static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform has ECDSA P-256", e);
        }
    }

    private static X509v3CertificateBuilder startCertificate(X500Principal subject, PublicKey key, Duration validity) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                SUBJECT,
                new BigInteger(127, new SecureRandom()),
                Date.from(now.minus(MAX_CLOCK_SKEW)),
                Date.from(now.plus(validity)),
                subject,
                key);
    }

    private void writeSigned(Path file, X509v3CertificateBuilder certificate, PublicKey subjectKey) throws IOException {
        try {
            JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
            certificate
                    .addExtension(
                            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(subjectKey))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            extensions.createAuthorityKeyIdentifier(keys.getPublic()));
            writePublicFile(
                    file,
                    formatPem(certificate.build(
                            new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot sign file=" + file + " with " + directory.resolve(KEY_NAME), e);
        }
    }

    private static void writeKey(Path file, PrivateKey key) throws IOException {
        DurableFiles.replace(file, formatPem(new JcaPKCS8Generator(key, null)));
    }

    private static void writePublicFile(Path file, String content) throws IOException {
        DurableFiles.replace(file, temporaryFile -> {
            Files.writeString(temporaryFile, content);
            Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-r--r--"));
        });
    }

    private static String formatPem(Object content) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(content);
        }
        return text.toString();
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object content = parser.readObject();
            if (!type.isInstance(content)) {
                throw new IOException("file=" + file + " does not start with a PEM " + type.getSimpleName());
            }
            return type.cast(content);
        }
    }
}
