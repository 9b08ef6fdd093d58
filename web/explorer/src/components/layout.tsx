import type { ComponentChildren } from 'preact';
import { useEffect, useId } from 'preact/hooks';

import { formatNumber } from '../text/format.js';
import { Icon } from './icon.js';
import { type Trust, TrustBadge } from './status.js';

interface PageProps {
  /** The document's title, which is never a user's text. */
  title: string;
  /** Replaces `title` in the heading. */
  heading?: ComponentChildren;
  subtitle?: ComponentChildren;
  emblem?: ComponentChildren;
  actions?: ComponentChildren;
  children: ComponentChildren;
}

/** The heading and the content of one route. */
export function Page({ title, heading, subtitle, emblem, actions, children }: PageProps) {
  useEffect(() => {
    document.title = `${title} · Dervanta`;
  }, [title]);
  return (
    <div class="stack wide">
      <div class="page-header">
        {emblem}
        <div class="stack narrow">
          <div class="row spread">
            <h1>{heading ?? title}</h1>
            {actions}
          </div>
          {subtitle && <p class="muted">{subtitle}</p>}
        </div>
      </div>
      {children}
    </div>
  );
}

interface SectionProps {
  title: string;
  /** Applies to every fact in the section. */
  trust?: Trust | undefined;
  action?: ComponentChildren;
  /** Omits the frame, for content that consists of cards. */
  isPlain?: boolean;
  children: ComponentChildren;
}

export function Section({ title, trust, action, isPlain = false, children }: SectionProps) {
  const headingId = useId();
  return (
    <section class={isPlain ? 'stack' : 'card stack'} aria-labelledby={headingId}>
      <div class="row spread">
        <div class="row">
          <h2 id={headingId}>{title}</h2>
          {trust && <TrustBadge trust={trust} />}
        </div>
        {action}
      </div>
      {children}
    </section>
  );
}

/** One row of a `<dl class="facts">`. */
export function Fact({ label, children }: { label: string; children: ComponentChildren }) {
  return (
    <div>
      <dt>{label}</dt>
      <dd>{children}</dd>
    </div>
  );
}

interface TabsProps {
  label: string;
  tabs: readonly { label: string; href: string; isCurrent: boolean }[];
}

/** Links between the views of one page. Each view has its own URL. */
export function Tabs({ label, tabs }: TabsProps) {
  return (
    <nav class="tabs" aria-label={label}>
      {tabs.map((tab) => (
        <a key={tab.href} href={tab.href} aria-current={tab.isCurrent ? 'page' : undefined}>
          {tab.label}
        </a>
      ))}
    </nav>
  );
}

interface HeightLinksProps {
  kind: 'block' | 'beacon';
  height: number;
  firstHeight: number;
}

/** Links to the previous and the next height. */
export function HeightLinks({ kind, height, firstHeight }: HeightLinksProps) {
  const renderLink = (target: number, icon: 'previous' | 'next') => (
    <a
      class="button"
      href={`/${kind}/${target}`}
      aria-label={`Go to ${kind} ${formatNumber(target)}`}
    >
      <Icon name={icon} />
    </a>
  );
  return (
    <nav class="row" aria-label="Adjacent heights">
      {height > firstHeight && renderLink(height - 1, 'previous')}
      {renderLink(height + 1, 'next')}
    </nav>
  );
}
