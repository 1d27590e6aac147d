package io.shunt.node;

import static java.util.Objects.requireNonNull;

import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each version in a directory that is named by its digest. Workers load classes only from these copies, so a jar
 * that is replaced under a running worker cannot change its scores.
 */
public final class FileScorerArchive implements ScorerArchive {
    private static final Logger LOG = LoggerFactory.getLogger(FileScorerArchive.class);
    private static final int FORMAT = 1;
    static final String MANIFEST_NAME = "scorers.yaml";

    private record Manifest(int format, List<ScorerConfig> scorers) {}

    private final Path directory;

    public FileScorerArchive(Path directory) {
        this.directory = directory;
    }

    @Override
    public Version addVersion(List<ScorerConfig> scorers, Path baseDirectory) throws IOException {
        long digest = ScorerDigests.computeDigest(scorers, baseDirectory);
        Optional<Version> archived = Optional.empty();
        try {
            archived = findVersion(digest);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Replacing the unreadable copy of the scorers in {}: {}", getDirectory(digest), e.toString());
        }
        // An intact copy needs no write, so a worker starts on a full disk. The digest omits the costs of stand-ins.
        List<ScorerConfig> copies = renameClassPaths(scorers, baseDirectory, /* isLegacy= */ false);
        return archived.isPresent() && archived.get().scorers().equals(copies)
                ? archived.get()
                : copyVersion(scorers, baseDirectory, /* isLegacy= */ false);
    }

    @Override
    public void addLegacyVersion(Version version) throws IOException {
        copyVersion(version.scorers(), version.baseDirectory(), /* isLegacy= */ true);
    }

    /** Returns the scorers with the class paths of their copies. Under a legacy digest, no worker has the names of data files. */
    private static List<ScorerConfig> renameClassPaths(
            List<ScorerConfig> scorers, Path baseDirectory, boolean isLegacy) {
        List<ScorerConfig> copies = new ArrayList<>();
        for (ScorerConfig scorer : scorers) {
            List<String> classPath = new ArrayList<>();
            for (String entry : scorer.classPath()) {
                String resourceName = isLegacy ? null : ScorerDigests.findResourceName(baseDirectory.resolve(entry));
                classPath.add(
                        copies.size() + "-" + classPath.size() + (resourceName == null ? "" : "/" + resourceName));
            }
            copies.add(scorer.withClassPath(classPath));
        }
        return copies;
    }

    private synchronized Version copyVersion(List<ScorerConfig> scorers, Path baseDirectory, boolean isLegacy)
            throws IOException {
        Path stagingDirectory = directory.resolve("staging");
        DirectoryTrees.delete(stagingDirectory);
        DurableFiles.createDirectories(stagingDirectory);
        List<ScorerConfig> copies = renameClassPaths(scorers, baseDirectory, isLegacy);
        for (int scorerIndex = 0; scorerIndex < scorers.size(); scorerIndex++) {
            List<String> classPath = scorers.get(scorerIndex).classPath();
            for (int entryIndex = 0; entryIndex < classPath.size(); entryIndex++) {
                copyEntry(
                        baseDirectory.resolve(classPath.get(entryIndex)),
                        stagingDirectory.resolve(
                                copies.get(scorerIndex).classPath().get(entryIndex)));
            }
        }
        Files.writeString(
                stagingDirectory.resolve(MANIFEST_NAME), ClusterFile.formatYaml(new Manifest(FORMAT, copies)));
        for (Path path : DirectoryTrees.list(stagingDirectory)) {
            DurableFiles.sync(path);
        }
        Version staged = ScorerDigests.describeVersion(copies, stagingDirectory);
        Path versionDirectory = getDirectory(isLegacy ? staged.legacyDigest() : staged.digest());
        DirectoryTrees.delete(versionDirectory);
        Files.move(stagingDirectory, versionDirectory, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(directory);
        return new Version(staged.digest(), staged.legacyDigest(), copies, versionDirectory, isLegacy);
    }

    private static void copyEntry(Path source, Path target) throws IOException {
        if (Files.isDirectory(source)) {
            Files.createDirectory(target);
        }
        for (Path file : ScorerDigests.listFiles(source)) {
            Path copy = target.resolve(source.relativize(file));
            Files.createDirectories(requireNonNull(copy.getParent()));
            Files.copy(file, copy);
        }
    }

    @Override
    public Optional<Version> findVersion(long digest) throws IOException {
        Path versionDirectory = getDirectory(digest);
        if (!Files.exists(versionDirectory)) {
            return Optional.empty();
        }
        Manifest manifest =
                ClusterFile.parseYaml(Files.readString(versionDirectory.resolve(MANIFEST_NAME)), Manifest.class);
        if (manifest.format() != FORMAT) {
            throw new IOException(
                    "%s has format=%d, expected %d".formatted(versionDirectory, manifest.format(), FORMAT));
        }
        Version version = ScorerDigests.describeVersion(manifest.scorers(), versionDirectory);
        if (!version.hasDigest(digest)) {
            throw new IOException(versionDirectory + " does not match its digest");
        }
        return Optional.of(version.resolveDigest(digest));
    }

    @Override
    public synchronized void retainVersions(Set<Long> digests) throws IOException {
        List<Path> retainedDirectories =
                digests.stream().map(this::getDirectory).toList();
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path :
                    paths.filter(Predicate.not(retainedDirectories::contains)).toList()) {
                DirectoryTrees.delete(path);
            }
        }
    }

    /** Returns the directory for packages in transit, which {@link #retainVersions} deletes. */
    Path getTransferDirectory() {
        return directory.resolve("transfers");
    }

    /** Returns whether {@link #findVersion} may find {@code digest}. It reads no file. */
    boolean hasDirectory(long digest) {
        return Files.exists(getDirectory(digest));
    }

    private Path getDirectory(long digest) {
        return directory.resolve(HexFormat.of().toHexDigits(digest));
    }
}
