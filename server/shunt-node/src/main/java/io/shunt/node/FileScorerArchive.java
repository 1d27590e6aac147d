package io.shunt.node;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ShuntException;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.ClusterState;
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

    /** Marks a copy that one operator has uploaded, and that no second operator may have confirmed. */
    static final String UPLOAD_MARKER_NAME = "uploaded";

    private record Manifest(int format, List<ScorerConfig> scorers) {}

    /** Which digest of a {@link Version} names a copy. */
    private enum DigestForm {
        CURRENT,
        UNORDERED,
        LEGACY;

        long getDigest(Version version) {
            return switch (this) {
                case CURRENT -> version.digest();
                case UNORDERED -> version.unorderedDigest();
                case LEGACY -> version.legacyDigest();
            };
        }
    }

    private final Path directory;
    private volatile ClusterState topology = ClusterState.getDefaultInstance();

    public FileScorerArchive(Path directory) {
        this.directory = directory;
    }

    @Override
    public void setTopology(ClusterState newTopology) {
        topology = newTopology;
    }

    /** Returns whether the catalog records the hash of each published content. */
    boolean usesContentHashes() {
        return FeatureGate.V0_6.isOpen(topology);
    }

    @Override
    public Version addVersion(List<ScorerConfig> configs, Path baseDirectory) throws IOException {
        Version version = ScorerDigests.describeVersion(configs, baseDirectory);
        // An intact copy needs no write, so a worker starts on a full disk. The digest omits the costs of stand-ins.
        List<ScorerConfig> copies = renameClassPaths(version.scorers(), baseDirectory, /* isLegacy= */ false);
        Optional<Version> archived = findIntactCopy(version.digest())
                .filter(copy -> copy.contentHash().equals(version.contentHash())
                        && copy.scorers().equals(copies));
        if (archived.isEmpty()) {
            return copyVersion(version, DigestForm.CURRENT, /* isUpload= */ false);
        }
        Files.deleteIfExists(getDirectory(version.digest()).resolve(UPLOAD_MARKER_NAME));
        return archived.get();
    }

    /**
     * Adds the content of a package under {@code digest}, which is its current or unordered one, and keeps an intact copy of the same
     * content. Only the published content replaces other content.
     *
     * @throws ShuntException if {@code digest} stands for other content
     */
    synchronized Version addPackagedVersion(Version version, long digest, boolean isUpload) throws IOException {
        ClusterState state = topology;
        boolean isCurrent = digest == version.digest();
        Optional<Version> archived = findIntactCopy(digest).filter(copy -> !copy.conflictsWith(state, digest));
        boolean hasOtherContent = isUpload
                && archived.filter(copy -> !copy.contentHash().equals(version.contentHash()))
                        .isPresent();
        if (hasOtherContent || version.conflictsWith(state, digest)) {
            throw ShuntException.invalidArgument(
                    "scorer_digest=%s stands for other content than this package; change any of its files to obtain another digest"
                            .formatted(KeptScorerVersions.formatDigest(digest)));
        }
        return archived.isPresent() && (isUpload || isPermitted(archived.get(), digest))
                ? archived.get()
                : copyVersion(
                        version,
                        isCurrent ? DigestForm.CURRENT : DigestForm.UNORDERED,
                        isUpload && usesContentHashes());
    }

    private Optional<Version> findIntactCopy(long digest) {
        try {
            return readCopy(digest);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Replacing the unreadable copy of the scorers in {}: {}", getDirectory(digest), e.toString());
            return Optional.empty();
        }
    }

    @Override
    public void addLegacyVersion(Version version) throws IOException {
        copyVersion(version, DigestForm.LEGACY, /* isUpload= */ false);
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

    private synchronized Version copyVersion(Version version, DigestForm form, boolean isUpload) throws IOException {
        List<ScorerConfig> scorers = version.scorers();
        Path baseDirectory = version.baseDirectory();
        boolean isLegacy = form == DigestForm.LEGACY;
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
        var manifest =
                new Manifest(FORMAT, form == DigestForm.CURRENT ? addOrderEntries(copies, stagingDirectory) : copies);
        Files.writeString(stagingDirectory.resolve(MANIFEST_NAME), ClusterFile.formatYaml(manifest));
        if (isUpload) {
            Files.createFile(stagingDirectory.resolve(UPLOAD_MARKER_NAME));
        }
        for (Path path : DirectoryTrees.list(stagingDirectory)) {
            DurableFiles.sync(path);
        }
        Version staged = ScorerDigests.describeVersion(copies, stagingDirectory);
        Path versionDirectory = getDirectory(form.getDigest(staged));
        DirectoryTrees.delete(versionDirectory);
        Files.move(stagingDirectory, versionDirectory, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(directory);
        return new Version(
                staged.digest(),
                staged.unorderedDigest(),
                staged.legacyDigest(),
                staged.contentHash(),
                copies,
                versionDirectory,
                isLegacy);
    }

    /** Writes the {@link SettingsOrder} files, and returns {@code copies} with them on their class paths. */
    private static List<ScorerConfig> addOrderEntries(List<ScorerConfig> copies, Path stagingDirectory)
            throws IOException {
        List<ScorerConfig> extendedCopies = new ArrayList<>();
        for (ScorerConfig copy : copies) {
            List<String> classPath = new ArrayList<>(copy.classPath());
            Optional<byte[]> order = SettingsOrder.encodeOrder(copy);
            if (order.isPresent()) {
                classPath.add(SettingsOrder.getEntry(extendedCopies.size()));
                Path file = stagingDirectory.resolve(classPath.getLast());
                Files.createDirectory(requireNonNull(file.getParent()));
                Files.write(file, order.get());
            }
            extendedCopies.add(copy.withClassPath(classPath));
        }
        return extendedCopies;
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
        return readCopy(digest).filter(copy -> isPermitted(copy, digest));
    }

    /** Two operators may have confirmed a digest for a cluster file's content, which has no recorded hash. */
    private boolean isPermitted(Version copy, long digest) {
        ClusterState state = topology;
        return KeptScorerVersions.findContentHash(state, digest).isPresent()
                ? !copy.conflictsWith(state, digest)
                : !(state.getRequireSecondOperator()
                        && Files.exists(getDirectory(digest).resolve(UPLOAD_MARKER_NAME)));
    }

    private Optional<Version> readCopy(long digest) throws IOException {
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
