/** Stroke paths in a 24 by 24 view box. */
const ICON_PATHS = {
  check: 'M5 12.5l4.5 4.5L19 7.5',
  cross: 'M6 6l12 12M18 6L6 18',
  alert: 'M12 3L2 20.5h20zM12 10v4.5M12 17.5v.01',
  info: 'M12 2.5a9.5 9.5 0 1 0 .01 0M12 11v5.5M12 7.5v.01',
  search: 'M10.5 4a6.5 6.5 0 1 0 .01 0M15.5 15.5L21 21',
  copy: 'M9 9h11v11H9zM5 15H4V4h11v1',
  previous: 'M15 5l-7 7 7 7',
  next: 'M9 5l7 7-7 7',
  spinner: 'M12 3a9 9 0 1 0 9 9',
};

export type IconName = keyof typeof ICON_PATHS;

/** A decorative icon. The adjacent text or label carries its meaning. */
export function Icon({ name }: { name: IconName }) {
  return (
    <svg
      class={name === 'spinner' ? 'icon spinner' : 'icon'}
      viewBox="0 0 24 24"
      aria-hidden="true"
    >
      <path d={ICON_PATHS[name]} />
    </svg>
  );
}
