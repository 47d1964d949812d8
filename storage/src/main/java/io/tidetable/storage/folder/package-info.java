/**
 * What the journal and the segments share: the folder, the file that names its cluster, and files that were set aside.
 */
package io.tidetable.storage.folder;
