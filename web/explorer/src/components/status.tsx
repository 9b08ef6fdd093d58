import type { ComponentChildren } from 'preact';

import { Icon, type IconName } from './icon.js';

/** The color scheme of a badge or a notice. */
export type Tone = 'neutral' | 'info' | 'success' | 'warning' | 'danger';

/** Whether this browser checked a fact against the chain ID, or only received it from a node. */
export type Trust = 'verified' | 'reported';

const ICON_BY_TONE: Record<Tone, IconName> = {
  neutral: 'info',
  info: 'spinner',
  success: 'check',
  warning: 'alert',
  danger: 'alert',
};

export function Badge({ tone, children }: { tone: Tone; children: ComponentChildren }) {
  return <span class={`badge ${tone}`}>{children}</span>;
}

/** Marks the facts of a section or a row. The footer explains both marks. */
export function TrustBadge({ trust }: { trust: Trust }) {
  return trust === 'verified' ? (
    <Badge tone="success">
      <Icon name="check" />
      Verified
    </Badge>
  ) : (
    <Badge tone="neutral">Reported</Badge>
  );
}

interface NoticeProps {
  tone: Tone;
  title: string;
  action?: ComponentChildren;
  children?: ComponentChildren;
}

export function Notice({ tone, title, action, children }: NoticeProps) {
  return (
    <div class={`notice ${tone}`}>
      <Icon name={ICON_BY_TONE[tone]} />
      <div class="stack narrow">
        <strong>{title}</strong>
        {children}
      </div>
      {action}
    </div>
  );
}

export function LoadingState() {
  return (
    <p class="placeholder" role="status" aria-busy="true">
      <Icon name="spinner" />
      Loading…
    </p>
  );
}

export function EmptyState({ children }: { children: ComponentChildren }) {
  return <p class="placeholder">{children}</p>;
}
