/** What every node does to belong: it joins, follows decisions, holds its lease, and measures its own health. */
package io.tidetable.core.member;
