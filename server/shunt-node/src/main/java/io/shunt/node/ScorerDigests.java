package io.shunt.node;

import com.google.protobuf.ByteString;
import io.shunt.api.Scorer;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.codec.Sha256;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Identifies scorers by everything that determines their scores. The catalog stores the results, so they never change. */
public final class ScorerDigests {
    /** {@link FileScorerArchive} names the copy of a jar by two indexes. */
    private static final Pattern JAR_NAME = Pattern.compile(".*\\.jar|[0-9]+-[0-9]+");

    private ScorerDigests() {}

    /**
     * Hashes the settings, their order and the code. It depends on neither the location of the class path nor the costs of stand-ins,
     * and equals the digest of the settings if all scorers are stand-ins.
     *
     * @param baseDirectory resolves the class paths
     */
    public static long computeDigest(List<ScorerConfig> scorers, Path baseDirectory) throws IOException {
        return describeVersion(scorers, baseDirectory).digest();
    }

    public static ScorerArchive.Version describeVersion(List<ScorerConfig> configs, Path baseDirectory)
            throws IOException {
        List<ScorerConfig> scorers = SettingsOrder.removeEntries(configs);
        byte[] codeHash = hashClassPaths(scorers, baseDirectory, _ -> Optional.empty());
        long legacyDigest = computeLegacyDigest(scorers, codeHash);
        List<String> resourceNames = listResourceNames(scorers, baseDirectory, _ -> Optional.empty());
        long unorderedDigest = extendDigest(legacyDigest, scorers, resourceNames);
        long digest = scorers.stream().map(SettingsOrder::encodeOrder).allMatch(Optional::isEmpty)
                ? unorderedDigest
                : extendDigest(
                        computeLegacyDigest(
                                scorers, hashClassPaths(scorers, baseDirectory, SettingsOrder::encodeOrder)),
                        scorers,
                        listResourceNames(scorers, baseDirectory, SettingsOrder::encodeOrder));
        return new ScorerArchive.Version(
                digest,
                unorderedDigest,
                legacyDigest,
                hashContent(scorers, codeHash, resourceNames),
                scorers,
                baseDirectory,
                /* isParentFirst= */ false);
    }

    /** Covers what the digest covers, but truncates no input, and gives each its length. */
    private static ByteString hashContent(List<ScorerConfig> scorers, byte[] codeHash, List<String> resourceNames)
            throws IOException {
        MessageDigest digest = Sha256.createDigest();
        var output = new DataOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        output.write(codeHash);
        output.writeInt(scorers.size());
        for (ScorerConfig scorer : scorers) {
            writeText(scorer.name(), output);
            writeText(Objects.toString(scorer.className(), ""), output);
            output.writeBoolean(scorer.evaluation() == ScorerConfig.Evaluation.ON_DEMAND);
            output.writeInt(scorer.classPath().size());
            writeSettings(scorer.settings(), output);
        }
        for (String name : resourceNames) {
            writeText(name, output);
        }
        return ByteString.copyFrom(digest.digest());
    }

    private static void writeSettings(Map<String, String> settings, DataOutputStream output) throws IOException {
        output.writeInt(settings.size());
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            writeText(setting.getKey(), output);
            writeText(setting.getValue(), output);
        }
    }

    private static void writeText(String text, DataOutputStream output) throws IOException {
        output.writeInt(text.length());
        output.writeChars(text);
    }

    private static List<String> listResourceNames(
            List<ScorerConfig> scorers, Path baseDirectory, Function<ScorerConfig, Optional<byte[]>> orderEncoder) {
        List<String> names = new ArrayList<>();
        for (ScorerConfig scorer : scorers) {
            for (String entry : scorer.classPath()) {
                names.add(Objects.toString(findResourceName(baseDirectory.resolve(entry)), ""));
            }
            orderEncoder.apply(scorer).ifPresent(_ -> names.add(SettingsOrder.FILE_NAME));
        }
        return names;
    }

    /** Returns a digest that tells apart the settings which share a legacy digest. Like that, it omits the names of data files. */
    static long computeExactDigest(ScorerArchive.Version version) {
        try {
            return extendDigest(version.legacyDigest(), version.scorers(), List.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether other settings print like those of {@code version}, and so have its legacy digest. */
    static boolean hasAmbiguousSettings(ScorerArchive.Version version) {
        return version.scorers().stream()
                .map(scorer -> scorer.settings().toString())
                .anyMatch(text -> text.indexOf('=') != text.lastIndexOf('='));
    }

    static boolean hasClassPath(List<ScorerConfig> scorers) {
        return scorers.stream().anyMatch(scorer -> !scorer.classPath().isEmpty());
    }

    /**
     * Adds the names of data files, and the settings with their lengths: in {@code legacyDigest}, a value can imitate further
     * settings. The result also differs for any class path, because release 0.2.0 loads that in another order.
     */
    private static long extendDigest(long legacyDigest, List<ScorerConfig> scorers, List<String> resourceNames)
            throws IOException {
        if (!hasClassPath(scorers)
                && scorers.stream().allMatch(scorer -> scorer.settings().isEmpty())) {
            return legacyDigest;
        }
        MessageDigest digest = Sha256.createDigest();
        var output = new DataOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        output.writeLong(legacyDigest);
        for (String name : resourceNames) {
            output.writeUTF(name);
        }
        for (ScorerConfig scorer : scorers) {
            writeSettings(new TreeMap<>(scorer.settings()), output);
        }
        return ByteBuffer.wrap(digest.digest()).getLong();
    }

    private static long computeLegacyDigest(List<ScorerConfig> scorers, byte[] codeHash) {
        return hasOnlyStandIns(scorers)
                ? ScorerConfig.computeSettingsDigest(scorers)
                : ByteBuffer.wrap(codeHash).getLong();
    }

    private static boolean hasOnlyStandIns(List<ScorerConfig> scorers) {
        return scorers.stream().allMatch(scorer -> scorer.className() == null);
    }

    private static byte[] hashClassPaths(
            List<ScorerConfig> scorers, Path baseDirectory, Function<ScorerConfig, Optional<byte[]>> orderEncoder)
            throws IOException {
        if (hasOnlyStandIns(scorers)) {
            return new byte[0];
        }
        MessageDigest digest = Sha256.createDigest();
        var output = new DataOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        output.writeLong(ScorerConfig.computeSettingsDigest(scorers));
        for (ScorerConfig scorer : scorers) {
            // The class may be on the node's own class path.
            try (InputStream classFile = scorer.className() == null
                    ? null
                    : Scorer.class.getResourceAsStream("/" + scorer.className().replace('.', '/') + ".class")) {
                output.writeLong(classFile == null ? 0 : classFile.transferTo(output));
            }
            for (String entry : scorer.classPath()) {
                writeEntry(baseDirectory.resolve(entry), output);
            }
            Optional<byte[]> order = orderEncoder.apply(scorer);
            if (order.isPresent()) {
                writeGeneratedEntry(order.get(), output);
            }
            output.writeInt(scorer.classPath().size() + (order.isPresent() ? 1 : 0));
        }
        return digest.digest();
    }

    /** Returns the regular files of a jar's or directory's path, in order and through symbolic links. */
    public static List<Path> listFiles(Path entry) throws IOException {
        try (Stream<Path> paths = Files.walk(entry, FileVisitOption.FOLLOW_LINKS)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static void writeEntry(Path entry, DataOutputStream output) throws IOException {
        List<Path> files = listFiles(entry);
        output.writeInt(files.size());
        for (Path file : files) {
            output.writeUTF(entry.relativize(file).toString());
            output.writeLong(Files.size(file));
            Files.copy(file, output);
        }
    }

    /** Writes what {@link #writeEntry} writes for a data file with {@code content}. */
    private static void writeGeneratedEntry(byte[] content, DataOutputStream output) throws IOException {
        output.writeInt(1);
        output.writeUTF("");
        output.writeLong(content.length);
        output.write(content);
    }

    /** Returns the resource name of a class path entry that is a data file, or null for a jar or a directory. */
    static @Nullable String findResourceName(Path entry) {
        String name = String.valueOf(entry.getFileName());
        return Files.isRegularFile(entry) && !JAR_NAME.matcher(name).matches() ? name : null;
    }
}
